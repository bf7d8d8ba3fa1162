#include "log/campaign.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "log/epochs.h"
#include "log/rebuilt_tail.h"
#include "store/create.h"
#include "store/find.h"

namespace varve {
namespace {

Counter campaigns("campaigns", "Epochs that this node has tried to claim");

// The gate, the marks and the rounds.
constexpr size_t kLatchesInAStart = 1 + kLeastMarks + 2 * kRounds;
constexpr Duration kRivalLookInterval = 250ms;

Bytes ClaimBytes(ClusterId cluster, Epoch epoch) {
  return Seal(cluster, ClaimName(cluster, epoch.number), epoch.nonce);
}

}  // namespace

Campaign::Campaign(Store& store, ClusterId cluster, Roots& roots, Tailer& tailer, std::string name,
                   std::string peer_address, Dismiss dismiss, Recover recover)
    : store_(store),
      cluster_(cluster),
      roots_(roots),
      tailer_(tailer),
      name_(std::move(name)),
      peer_address_(std::move(peer_address)),
      dismiss_(std::move(dismiss)),
      recover_(std::move(recover)),
      epoch_{tailer.tail().last_claim + 1, Executor::Current().Random()} {}

Task<Result<Campaign::Outcome>> Campaign::Run() {
  const Epoch newest = tailer_.next().epoch;
  const bool finishes =
      end_ && !started_ && newest == end_->epoch && runoff_ && runoff_->holds_round();
  if ((tailer_.tail().last_claim > epoch_.number && !finishes) ||
      (newest.number >= epoch_.number && newest != epoch_)) {
    co_return Outcome::kLost;
  }
  if (stage_ == Stage::kNew) CO_RETURN_IF_ERROR(co_await Claim());
  if (stage_ == Stage::kClaimSent) CO_RETURN_IF_ERROR(co_await CheckClaim());
  if (stage_ != Stage::kLost && !end_) CO_RETURN_IF_ERROR(co_await Seal());
  if (stage_ == Stage::kLost) co_return Outcome::kLost;
  if (stage_ == Stage::kOverwritten) co_return Outcome::kOverwritten;
  if (!end_) co_return Outcome::kReadOn;
  co_return co_await Begin(*end_);
}

Task<Status> Campaign::Claim() {
  // A campaign that has deposed nobody yet is given up at any sign of life, or any failure.
  stage_ = Stage::kLost;
  const LogPosition end = tailer_.next();
  // With latches, the tailer has just found no claim and the gate open, and a rival costs no
  // safety.
  const auto claim_exists = tailer_.next_is_unmarked() && tailer_.tail_is_proved()
                                ? Future<Result<bool>>::Ready(false)
                                : store_.Exists(ClaimName(cluster_, epoch_.number), Lane::kLog);
  // On a slow store, the tailer's last look for it is some requests old.
  const auto rival_started = tailer_.tail().last_start < epoch_.number - 1
                                 ? store_.Exists(StartName(cluster_, epoch_.number - 1), Lane::kLog)
                                 : Future<Result<bool>>::Ready(false);
  // A listing can add nothing to what a mark has shown.
  if (!tailer_.next_is_unmarked() && !PLANTED_BUG("lost_record_taken_for_tail")) {
    CO_RETURN_IF_ERROR(co_await tailer_.LookBeyond());
  }
  PAUSE_POINT("election.before_claim");
  CO_ASSIGN_OR_RETURN(const bool taken, co_await claim_exists);
  CO_ASSIGN_OR_RETURN(const bool needless, co_await rival_started);
  if (taken || needless || tailer_.next() != end || tailer_.has_gap()) co_return kOk;

  // A second copy could replace the claim of a rival that had already read its own back (L8).
  stage_ = Stage::kClaimSent;
  campaigns.Add();
  const Instant began = Now();
  const std::string name = ClaimName(cluster_, epoch_.number);
  const Bytes claim = ClaimBytes(cluster_, epoch_);
  const Status created =
      co_await (PLANTED_BUG("claim_resent") ? store_.Create(name, claim, Lane::kLog)
                                            : store_.CreateOnce(name, claim));
  if (created.Is(ErrorCode::kExists)) {
    REACHED("election.number_taken");
    stage_ = Stage::kLost;
    co_return kOk;
  }
  if (created.Is(ErrorCode::kFull)) stage_ = Stage::kLost;
  CO_RETURN_IF_ERROR(created);
  spdlog::info("this node has claimed epoch {}", epoch_.number);
  pace_.Note(began);
  stage_ = Stage::kClaimed;
  PAUSE_POINT("election.claimed");
  co_return kOk;
}

Task<Status> Campaign::CheckClaim() {
  const Result<Bytes> claim = co_await FindObject(store_, ClaimName(cluster_, epoch_.number));
  if (!claim.Is(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(claim);
  if (!claim.ok() || *claim != ClaimBytes(cluster_, epoch_)) {
    stage_ = claim.ok() && stage_ == Stage::kPastDoor ? Stage::kOverwritten : Stage::kLost;
  } else if (stage_ == Stage::kClaimSent) {
    stage_ = Stage::kClaimed;
  }
  co_return kOk;
}

// Until then, its leader can confirm records beyond any end that is found (D3).
Task<Result<bool>> Campaign::EndPanel(LogPosition end, std::optional<Latches> latches) {
  if (ending_ && ending_->end == end) co_return true;
  ending_.reset();
  const std::optional<Panel> panel = tailer_.last_panel();
  if (!panel || PLANTED_BUG("earlier_panel_dismissed")) co_return true;
  if (panel->id != dismissed_) CO_RETURN_IF_ERROR(co_await CloseGate(end, latches));
  if (!panel->durable) co_return panel->id == dismissed_ || co_await dismiss_(*panel);

  CO_ASSIGN_OR_RETURN(const std::optional<Recovered> found, co_await recover_(*panel, end));
  if (!found) co_return false;
  ending_ = {.end = end, .lost_until = found->lost_until};
  if (found->entries.empty() || PLANTED_BUG("start_leaves_out_tail")) co_return true;
  ending_->rebuilt = Rebuild(end, found->entries, epoch_);
  ending_->tail = {end.slot, Executor::Current().Random()};
  co_return true;
}

Task<Status> Campaign::StoreTail() {
  if (!ending_ || !ending_->tail || ending_->stored || PLANTED_BUG("tail_not_stored"))
    co_return kOk;
  const std::string name = TailName({epoch_, ending_->rebuilt.back().next().slot}, *ending_->tail);
  CO_RETURN_IF_ERROR(co_await CreateExactly(
      store_, name, SealTail(cluster_, name, ending_->rebuilt), Lane::kLog, 0s));
  ending_->stored = true;
  co_return kOk;
}

// MinIO shows an object before it has synced it, but has synced all once it answers any create. So
// whatever has the same stamp before the door is written and after it is durable.
Task<Status> Campaign::Seal() {
  const LogPosition end = tailer_.next();
  const std::optional<Latches> latches = tailer_.last_latches();
  const std::optional<Panel> panel = tailer_.last_panel();
  CO_ASSIGN_OR_RETURN(const bool ended, co_await EndPanel(end, latches));
  if (!ended) co_return kOk;
  TaskScope scope;
  const Future<Status> tail_stored = Start(scope, StoreTail());
  const Future<Status> gate_closed = Start(scope, CloseGate(end, latches));
  const std::string door = DoorName(cluster_, epoch_.number);
  const Future<Result<bool>> door_exists = store_.Exists(door, Lane::kLog);
  // A rival may have replaced the claim while this node read on, and needs the rounds to itself.
  const Future<Status> claim_checked =
      stage_ == Stage::kPastDoor ? Start(scope, CheckClaim()) : Future<Status>::Ready(kOk);
  const auto stamping = Start(scope, tailer_.StampUnconfirmed());
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> skipped, co_await ReadSkippedClaims(end));
  CO_ASSIGN_OR_RETURN(const bool ends, co_await EndsAt(end));
  if (stage_ == Stage::kClaimed) {
    CO_ASSIGN_OR_RETURN(const bool shut, co_await door_exists);
    stage_ = shut && !PLANTED_BUG("door_ignored") ? Stage::kLost : Stage::kPastDoor;
  }
  CO_RETURN_IF_ERROR(co_await claim_checked);
  if (stage_ != Stage::kPastDoor) co_return kOk;
  if (!ends && !PLANTED_BUG("sealed_before_claim")) co_return Dispute(end);
  CO_RETURN_IF_ERROR(co_await gate_closed);
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> stamps, co_await stamping);

  const Future<Result<bool>> proof = Start(scope, ProveEnd(end, latches));
  const Future<Result<Root>> newest = Start(scope, roots_.Newest());
  PAUSE_POINT("election.before_door");
  if (const Status written = co_await Create(door, DoorBytes()); !written.Is(ErrorCode::kExists)) {
    CO_RETURN_IF_ERROR(written);
  }
  const auto skipped_again = Start(scope, ReadSkippedClaims(end));
  const auto stamping_again = Start(scope, tailer_.StampUnconfirmed());
  if (!PLANTED_BUG("claim_not_read_back")) CO_RETURN_IF_ERROR(co_await CheckClaim());
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> still_skipped, co_await skipped_again);
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> later_stamps, co_await stamping_again);
  CO_ASSIGN_OR_RETURN(const Root root, co_await newest);
  CO_ASSIGN_OR_RETURN(const bool proved, co_await proof);
  CO_RETURN_IF_ERROR(co_await tail_stored);
  // A collected slot looks absent too (L5).
  const bool passed = root.confirmed >= end.slot && !PLANTED_BUG("collected_slot_taken_for_tail");
  const bool synced = still_skipped == skipped &&
                      (later_stamps == stamps || PLANTED_BUG("resent_record_taken_for_synced"));
  if (stage_ != Stage::kPastDoor || passed || !synced || tailer_.next() != end) {
    co_return kOk;
  }
  if (!proved) co_return Dispute(end);
  end_ = end;
  lease_over_at_ = tailer_.tail().lease.over_at();
  ended_panel_ = panel && name_.empty() ? std::optional(panel->id) : std::nullopt;
  co_return kOk;
}

// The first of them is what closed the last leader's gate. They may never have been synced.
Task<Result<std::vector<Bytes>>> Campaign::ReadSkippedClaims(LogPosition end) {
  TaskScope scope;
  std::vector<Future<Result<Bytes>>> reads;
  for (int64_t number = end.epoch.number + 1; number < epoch_.number; ++number) {
    REACHED("election.number_skipped");
    if (PLANTED_BUG("skipped_claim_not_synced")) continue;
    reads.push_back(Start(scope, FindObject(store_, ClaimName(cluster_, number))));
  }
  std::vector<Bytes> claims;
  for (const auto& read : reads) {
    const Result<Bytes> claim = co_await read;
    if (claim.Is(ErrorCode::kNotFound)) stage_ = Stage::kLost;
    CO_ASSIGN_OR_RETURN(claims.emplace_back(), claim);
  }
  co_return claims;
}

// The tailer's gets are not enough: they may date from before the claim, and a store with a failing
// drive can answer a get with "not found".
Task<Result<bool>> Campaign::EndsAt(LogPosition end) {
  if (PLANTED_BUG("absence_taken_from_get"))
    co_return !(co_await store_.Get(RecordName(end), {})).ok();
  std::vector<Future<Result<bool>>> looks;
  if (trusts_absence_ || !tailer_.next_is_unreadable()) {
    Future<Result<bool>> look = store_.Exists(RecordName(end), Lane::kLog);
    // An upload may have locked the record since the tailer asked. Its mark then decides (L12).
    if (!trusts_absence_ && tailer_.last_latches()) {
      look = std::move(look).OrAt(Now() + kLockPatience + 2 * pace_.most(), false);
    }
    looks.push_back(std::move(look));
  }
  for (int64_t number = end.epoch.number + 1; number < epoch_.number; ++number) {
    looks.push_back(store_.Exists(StartName(cluster_, number), Lane::kLog));
  }
  for (const auto& look : looks) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await look);
    if (exists) co_return false;
  }
  co_return true;
}

Task<Status> Campaign::CloseGate(LogPosition end, std::optional<Latches> latches) {
  if (!NeedsLatches(store_) || closed_ == end.epoch) co_return kOk;
  TaskScope scope;
  const auto loaded = Start(scope, LoadRounds(end.epoch, latches.has_value()));
  if (latches)
    CO_RETURN_IF_ERROR(co_await WriteLatch(store_, cluster_, LatchName(latches->gate), 1));
  CO_ASSIGN_OR_RETURN(std::vector<Round> rounds, co_await loaded);
  closed_ = end.epoch;
  runoff_.reset();
  if (!rounds.empty()) runoff_.emplace(store_, cluster_, std::move(rounds));
  co_return kOk;
}

Task<Result<std::vector<Round>>> Campaign::LoadRounds(Epoch epoch, bool has_latches) {
  if (trusts_absence_ || (epoch.number > 0 && !has_latches)) co_return std::vector<Round>();
  if (epoch.number == 0) {
    const Result<Root> first = co_await LoadRoot(store_, cluster_, 1);
    if (first.Is(ErrorCode::kNotFound)) co_return NotGiven(RootName(1));
    CO_RETURN_IF_ERROR(first);
    co_return first->rounds;
  }
  const Result<Record> start = co_await LoadStart(store_, cluster_, epoch.number);
  if (!start.Is(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(start);
  if (!start.ok() || start->position.epoch != epoch || !start->latches) {
    co_return NotGiven(StartName(cluster_, epoch.number));
  }
  co_return start->latches->rounds;
}

Task<Result<bool>> Campaign::ProveEnd(LogPosition end, std::optional<Latches> latches) {
  if (!NeedsLatches(store_)) co_return true;
  TaskScope scope;
  std::optional<Future<Status>> entered;
  if (runoff_) entered = Start(scope, runoff_->Enter());
  if (latches && !trusts_absence_ && !PLANTED_BUG("end_taken_without_mark")) {
    CO_ASSIGN_OR_RETURN(const bool marked, co_await IsMarked(store_, cluster_, *latches, end.slot));
    if (marked) co_return false;
  }
  CO_RETURN_IF_ERROR(
      co_await MakeLatches(store_, cluster_, epoch_.number, kLatchesInAStart, made_));
  if (const Status in = entered ? co_await *entered : kOk; !in.ok()) {
    // Every campaign may fail so for hours, and only a leader collects.
    std::vector<std::string> names;
    for (const Latch latch : std::exchange(made_, {})) names.push_back(LatchName(latch));
    std::ignore = store_.Delete(std::move(names));
    co_return in.error();
  }
  co_return true;
}

Status Campaign::Dispute(LogPosition end) {
  REACHED("election.log_went_on");
  if (std::exchange(disputed_, end) != end) return kOk;
  return MakeError(ErrorCode::kUnavailable,
                   "the store shows that the log goes on at {}, but will not give what is there. "
                   "Check its drives",
                   RecordName(end));
}

Record Campaign::OwnStart(LogPosition end) const {
  Record start{.position = {epoch_, end.slot},
               .body = EpochStart{{epoch_, name_, peer_address_}, end.epoch},
               .ended_panel = ended_panel_};
  if (ending_) {
    start.position.slot = end.slot + std::ssize(ending_->rebuilt);
    start.tail = ending_->tail;
    start.lost_until = ending_->lost_until;
  }
  if (made_.empty()) return start;
  std::vector<Latch> left = made_;
  std::vector<Round> rounds = TakeRounds(left);
  start.latches = {left.front(), {left.begin() + 1, left.end()}, std::move(rounds)};
  return start;
}

Task<Result<bool>> Campaign::Choose(Record own) {
  if (!runoff_) co_return true;
  const Instant began = Now();
  CO_ASSIGN_OR_RETURN(const std::optional<Record> start, co_await runoff_->Choose(std::move(own)));
  if (!start) {
    // The rival must have time to finish, or the two would use up the rounds.
    const Duration round = std::min<Duration>(Elapsed(began, Now()), 4 * pace_.least());
    co_await Sleep(round + Jitter(round));
  } else if (start->position.epoch == epoch_) {
    co_return true;
  } else {
    CO_RETURN_IF_ERROR(co_await Create(NameOf(cluster_, *start), SealRecord(cluster_, *start)));
    end_.reset();
  }
  co_return false;
}

Task<Result<Campaign::Outcome>> Campaign::Begin(LogPosition end) {
  const Record start = OwnStart(end);
  const Promise<Done> stored;
  TaskScope scope;
  const Future<Status> look =
      Start(scope, LookOnce(stored.future(), GateOf(epoch_, start.latches)));
  if (!started_) {
    while (Now() < lease_over_at_) {
      REACHED("election.waited_for_lease");
      if ((co_await Within(lease_over_at_, AwaitRival())).ok()) co_return Outcome::kReadOn;
    }
    if (!chosen_) {
      CO_ASSIGN_OR_RETURN(chosen_, co_await Choose(start));
      if (!chosen_) co_return Outcome::kReadOn;
    }
    PAUSE_POINT("election.before_start");
    // No rival passes a chosen start over, so its look need not wait for the store's own checks.
    CO_RETURN_IF_ERROR(co_await Create(NameOf(cluster_, start), SealRecord(cluster_, start),
                                       runoff_ ? stored : Promise<Done>()));
    started_ = true;
    PAUSE_POINT("election.started");
  }
  if (!PLANTED_BUG("start_confirmed_behind_gate")) {
    stored.Set({});
    const Status open = co_await look;
    if (open.Is(ErrorCode::kExists)) co_return Outcome::kLost;
    CO_RETURN_IF_ERROR(open);
  }
  const auto rebuilt = ending_ ? std::span(ending_->rebuilt) : std::span<Record>();
  co_return tailer_.ConfirmOwn(start, rebuilt) ? Outcome::kWon : Outcome::kReadOn;
}

// One that read the last records sooner has less of their lease to wait for, and may soon lead.
Task<Status> Campaign::AwaitRival() {
  for (;;) {
    co_await Sleep(kRivalLookInterval);
    const Result<bool> claimed =
        co_await store_.Exists(ClaimName(cluster_, epoch_.number + 1), Lane::kLog);
    if (claimed.ok() && *claimed) co_return kOk;
  }
}

Task<Status> Campaign::LookOnce(Future<Done> stored, GateId gate) {
  co_await stored;
  co_return co_await LookAtGate(store_, cluster_, gate);
}

Task<Status> Campaign::Create(std::string name, Bytes bytes, Promise<Done> stored) {
  const Instant began = Now();
  const Duration patience = runoff_ && runoff_->holds_round() ? 1s : 0s;
  CO_RETURN_IF_ERROR(co_await CreateExactly(store_, std::move(name), std::move(bytes), Lane::kLog,
                                            patience, std::move(stored)));
  pace_.Note(began);
  co_return kOk;
}

Task<Status> LeaveVacant(const Storage& storage, const Tailer& tailer) {
  Record record = VacancyRecord(tailer.next(), storage.site);
  // Nothing confirms it, so the start's mark is never raised.
  if (const auto start = tailer.last_latches()) record.latches = {start->gate, start->marks};
  return CreateExactly(*storage.store, RecordName(record.position),
                       SealRecord(storage.cluster, record), Lane::kLog, 0s);
}

}  // namespace varve
