#include "cluster/takeover.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/hooks.h"
#include "cluster/context/copied_store.h"
#include "layers/manifest_store.h"
#include "log/batch.h"
#include "log/campaign.h"
#include "log/deputation.h"
#include "log/rebuilt_tail.h"
#include "log/tail_search.h"
#include "migration/migrate.h"
#include "migration/unproved_end.h"
#include "store/drives.h"
#include "store/filler.h"

namespace varve {
namespace {

// A leader that reaches the store writes several records in this time.
constexpr Duration kWatchTime = 2s;
// A log that is read for this long with no end in sight is still being written.
constexpr Duration kLongestRead = 5min;
constexpr int kMostCampaigns = 5;
// So many steps may find the store full, or failing.
constexpr int kMostFailures = 20;
constexpr Duration kRetryPause = 100ms;

Error StillWritten() {
  return {ErrorCode::kInvalid,
          "a node is still writing the log, so nothing was taken over. See `varve status`"};
}

// How far some records go. It fails at a batch that raises the format beyond this program's.
struct Reach {
  Status Add(const Record& record) {
    ASSIGN_OR_RETURN(const std::vector<Batch> batches, assembler.Add(record));
    for (const Batch& batch : batches) {
      ts = batch.closed.ts;
      if (batch.state) state = *batch.state;
    }
    return kOk;
  }

  Timestamp ts;
  ClusterState state;
  BatchAssembler assembler;
};

class Takeover {
 public:
  Takeover(const Storage& storage, Assurances given) : storage_(storage), given_(given) {}

  Task<Result<std::optional<PassedOver>>> Run() {
    CO_ASSIGN_OR_RETURN(const bool has_log, co_await Restart());
    if (!has_log && IsOrdered()) {
      co_return Error{ErrorCode::kInvalid,
                      "the log is still that of 0.2.0 or earlier, so nothing was taken over. Run "
                      "`varve upgrade`"};
    }
    if (!has_log) co_return std::nullopt;
    CO_RETURN_IF_ERROR(co_await ReadToEnd());
    if (!given_.store_has_moved && MayBeACopy(storage_, reach_.state, tailer_.tail())) {
      co_return Error{
          ErrorCode::kInvalid,
          "the store was last used in another place, so this may be a copy, and nothing was "
          "changed. To clone a cluster, use `varve clone`. If you have moved "
          "the store, and no node will use the old one again, run `varve takeover "
          "--store-has-moved`"};
    }
    end_ = tailer_.next();
    const std::optional<Panel> gone = tailer_.last_panel();
    if (!gone && !IsOrdered()) co_return std::nullopt;
    if (gone && !gone->lapses_after && !given_.stopped_through) {
      co_return MakeError(ErrorCode::kInvalid,
                          "the last leader ran 0.3.0, and would go on acknowledging writes after a "
                          "takeover. Stop {} or power their machines off, and run `varve upgrade`",
                          NamesOf(gone->seats));
    }
    co_await Sleep(kWatchTime);
    CO_RETURN_IF_ERROR(co_await BeginEpoch());
    if (!gone) co_return std::nullopt;
    co_return PassedOver{*gone, lost_};
  }

 private:
  Task<Status> BeginEpoch() {
    for (int failures = 0; !done_;) {
      if (campaigns_ > kMostCampaigns + failures) {
        co_return Error{ErrorCode::kUnavailable, "other nodes keep claiming the lead. Try again"};
      }
      const Status stepped = co_await Step();
      if (stepped.ok()) continue;
      const bool full = stepped.Is(ErrorCode::kFull);
      if (++failures > kMostFailures || !(full || stepped.Is(ErrorCode::kUnavailable))) {
        co_return stepped.error();
      }
      if (campaign_ && campaign_->lost()) campaign_.reset();
      if (full) co_await MakeRoom();
      co_await Sleep(kRetryPause);
    }
    co_return kOk;
  }

  // Whether an epoch is to be begun even if the log names no panel.
  bool IsOrdered() const {
    return given_.store_is_whole || given_.store_has_moved || given_.stopped_through;
  }

  // Goes to the newest root's cut. False if the log is still that of a release without deputies.
  Task<Result<bool>> Restart() {
    CO_ASSIGN_OR_RETURN(Root root, co_await roots_.Newest());
    CO_ASSIGN_OR_RETURN(const Manifest manifest, co_await LoadManifest(storage_, root.checkpoint));
    LogPosition first{manifest.cut.leadership.epoch, root.cut_slot + 1};
    reach_ = {.ts = manifest.cut.time.ts, .state = manifest.cut.state};
    CO_ASSIGN_OR_RETURN(const bool is_old, co_await format2::IsOld(store_, cluster_, first.epoch));
    if (is_old) {
      format2::OldLog log(store_, cluster_, first, root.confirmed);
      const Result<format2::OldLog::End> end = co_await log.ReadToEnd();
      if (end.Is(ErrorCode::kExists)) co_return StillWritten();
      CO_RETURN_IF_ERROR(end);
      if (*end != format2::OldLog::End::kClosed && !given_.stopped_through) co_return false;
      const LogPosition old_end = log.next();
      CO_ASSIGN_OR_RETURN(const std::vector<Record> records, std::move(log).Upgraded());
      for (const Record& record : records) CO_RETURN_IF_ERROR(reach_.Add(record));
      if (*end != format2::OldLog::End::kClosed) CO_RETURN_IF_ERROR(co_await Close(first, old_end));
      first = format2::Stopper(old_end).position;
    }
    root.cut_slot = first.slot - 1;
    tailer_.Restart(root, first.epoch);
    co_return true;
  }

  // For a log of format 1 or 2, which has been read from `first` to `end`.
  Task<Status> Close(LogPosition first, LogPosition end) {
    CO_RETURN_IF_ERROR(CheckReaches(reach_));
    co_await Sleep(kWatchTime);
    const auto is_same = [end](const format2::OldLog& log) -> Status {
      if (log.next() != end) return StillWritten();
      return kOk;
    };
    CO_ASSIGN_OR_RETURN(const auto closed, co_await format2::Migrate(
                                               store_, cluster_, roots_, first,
                                               [this] { return MakeRoom(); }, is_same));
    if (!closed) co_return StillWritten();
    co_return kOk;
  }

  Status CheckReaches(const Reach& reach) const {
    if (reach.ts >= given_.stopped_through) return kOk;
    return MakeError(ErrorCode::kInvalid,
                     "the log that the store shows ends at {}, before {}, so it was not upgraded. "
                     "Bring back every drive of the store, and try again",
                     reach.ts, *given_.stopped_through);
  }

  Result<Reach> ReachOfAllRead() const {
    Reach reach = reach_;
    for (const auto& [record, read_at] : tailer_.unconfirmed()) RETURN_IF_ERROR(reach.Add(record));
    return reach;
  }

  // Whether the log may be sealed where the tailer stands, as far as latches will not decide that.
  Task<Status> CheckEnd() {
    if (given_.stopped_through) {
      CO_ASSIGN_OR_RETURN(const Reach reach, ReachOfAllRead());
      co_return CheckReaches(reach);
    }
    if (!tailer_.lacks_latches() || given_.store_is_whole) co_return kOk;
    if (!given_.store_has_moved) co_return UnprovedEnd();
    if (campaign_) co_return kOk;
    // The original needed no latches, so only the drives can vouch for the copy's end.
    DriveWatch drives(store_);
    CO_RETURN_IF_ERROR(co_await drives.AwaitFreshReport());
    CO_RETURN_IF_ERROR(co_await ReadToEnd());
    co_return co_await drives.Check();
  }

  Task<Status> ReadToEnd() {
    for (const Instant deadline = Now() + kLongestRead; Now() < deadline;) {
      CO_ASSIGN_OR_RETURN(const Tailer::Found found, co_await tailer_.Poll());
      if (found == Tailer::Found::kTail) co_return kOk;
      if (found == Tailer::Found::kCollected) CO_RETURN_IF_ERROR(co_await Restart());
    }
    co_return StillWritten();
  }

  Task<Status> Step() {
    if (!won_) co_return co_await Stand();
    // The operator may run this first, and then move the disk or rename its machine.
    Storage on_any_machine = storage_;
    if (on_any_machine.site) on_any_machine.site->host.reset();
    CO_RETURN_IF_ERROR(co_await LeaveVacant(on_any_machine, tailer_));
    done_ = true;
    co_return kOk;
  }

  Task<Status> Stand() {
    CO_RETURN_IF_ERROR(co_await ReadToEnd());
    CO_RETURN_IF_ERROR(co_await CheckEnd());
    // Records that land after the claim are those of a leader that it has already deposed.
    if (!campaign_) {
      if (tailer_.next() != end_) co_return StillWritten();
      if (const std::optional<Panel> panel = tailer_.last_panel(); panel && panel->durable) {
        CO_RETURN_IF_ERROR(co_await SearchDeposits(*panel, end_));
      }
      ++campaigns_;
      outwaited_.reset();
      lost_.reset();
      campaign_.emplace(store_, cluster_, roots_, tailer_, "", "",
                        std::bind_front(&Takeover::Outwait, this),
                        std::bind_front(&Takeover::Recover, this));
      if (given_.store_is_whole) campaign_->TrustAbsence();
    }
    CO_ASSIGN_OR_RETURN(const Campaign::Outcome outcome, co_await campaign_->Run());
    won_ = outcome == Campaign::Outcome::kWon;
    if (outcome != Campaign::Outcome::kReadOn) campaign_.reset();
    co_return kOk;
  }

  // The campaign has closed the gate of the log as it now ends.
  Task<bool> Outwait(Panel panel) {
    // No wait would end a panel of 0.3.0, which the operator has stopped.
    if (!panel.lapses_after && given_.stopped_through) co_return true;
    if (std::exchange(outwaited_, tailer_.next()) == tailer_.next()) co_return true;
    spdlog::info("waiting {:.0f} s, after which the old leader answers no read even if it is alive",
                 kTimeToOutwait / 1.0s);
    co_await Sleep(kTimeToOutwait);
    co_return true;
  }

  // Fails unless the nodes have left the whole tail in the store, or its loss is accepted.
  Task<Result<TailSearch>> SearchDeposits(Panel panel, LogPosition end) {
    CO_ASSIGN_OR_RETURN(std::vector<SeatTail> tails, co_await LoadDeposits(store_, cluster_, end));
    TailSearch search(panel, end.slot - 1);
    for (SeatTail& tail : tails) search.Hear(std::move(tail));
    if (search.complete() || given_.accepts_loss || PLANTED_BUG("takeover_loses_in_silence")) {
      co_return search;
    }
    co_return MakeError(
        ErrorCode::kInvalid,
        "the last leader and its deputies ({}) may have acknowledged writes that the store lacks, "
        "and {}, so nothing was taken over. Start a node on each --log-dir that is left. If some "
        "are gone for good, run `varve takeover --accept-loss`",
        NamesOf(panel.seats), search.WhatIsMissing());
  }

  // A panel confirms nothing far beyond the last record, whatever any clock has done (H9).
  Task<Result<std::optional<Campaign::Recovered>>> Recover(Panel panel, LogPosition end) {
    co_await Outwait(panel);
    CO_ASSIGN_OR_RETURN(const TailSearch search, co_await SearchDeposits(panel, end));
    Campaign::Recovered recovered{search.longest()};
    if (search.complete()) co_return recovered;
    CO_ASSIGN_OR_RETURN(const Reach stored, ReachOfAllRead());
    recovered.lost_until = stored.ts + kLongestVouching + 1us;
    co_return recovered;
  }

  Task<> MakeRoom() {
    co_await filler_.Release(0);
    co_await filler_.ReleaseCrumbs(1, /*spared=*/0);
  }

  const Storage storage_;
  Store& store_ = *storage_.store;
  const ClusterId cluster_ = storage_.cluster;
  const Assurances given_;
  Roots roots_{store_, cluster_};
  Reach reach_;  // Of the records that the tailer has delivered.
  std::optional<TimeSpan> lost_;
  Tailer tailer_{store_, cluster_, roots_, 0, [this](const Record& record, Instant) {
                   if (record.lost_until && *record.lost_until > reach_.ts + 1us) {
                     lost_ = {reach_.ts + 1us, *record.lost_until};
                   }
                   return reach_.Add(record);
                 }};
  Filler filler_{store_};
  LogPosition end_;  // Where the log was found to stand still.
  std::optional<Campaign> campaign_;
  int campaigns_ = 0;
  std::optional<LogPosition> outwaited_;
  bool won_ = false;
  bool done_ = false;
};

}  // namespace

Task<Result<std::optional<PassedOver>>> TakeOver(Store& store, ClusterId cluster, Assurances given,
                                                 std::optional<Site> site) {
  Takeover takeover({.store = &store, .cluster = cluster, .site = site}, given);
  co_return co_await takeover.Run();
}

}  // namespace varve
