#include "cluster/following/follower.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "cluster/context/copied_store.h"
#include "cluster/messages/complaints.h"
#include "migration/unproved_end.h"
#include "store/date.h"

namespace varve {
namespace {

constexpr Duration kStoreTimeout = 10s;
// A reading of the log that ran out of time may have needed more, for a large record on a narrow
// link. The next gets twice as long, up to this.
constexpr Duration kLongestRead = 160s;
// Between tries that fail, such as at a damaged log or to take over.
constexpr Duration kLongestPause = 500ms;
constexpr Duration kHandoverPollInterval = 2ms;
constexpr Duration kLongestPollInterval = 50ms;
// A push is late after this many of the usual gaps.
constexpr int kLateGaps = 8;
constexpr Duration kRootCheckInterval = 1s;
constexpr Duration kLongestRootCheckInterval = 8s;
constexpr Duration kReportInterval = 5s;

}  // namespace

Follower::Follower(NodeContext& node)
    : node_(node),
      tailer_(node.replica.tailer()),
      candidate_(node, [this] { wake_.Notify(); }),
      complainer_(node) {
  OnLogMoved();
}

void Follower::OnLogMoved() {
  // The caller may be the upstream link itself, so leave it to Run to replace that link.
  log_moved_ = true;
  wake_.Notify();
}

Stance Follower::OnGreeting(const Greeting& greeting) {
  WatchLeader();
  return candidate_.OnGreeting(greeting, request_time());
}

void Follower::WatchLeader() {
  // If a new epoch has just begun, the link is to the previous leader.
  const bool current = upstream_ && !log_moved_;
  candidate_.Watch(current && upstream_->established(), current ? upstream_->replied_at() : Now());
}

Task<> Follower::Run() {
  const auto& on_light_work = node_.shared.environment.on_light_work;
  node_.replica.SetFollowing(true);
  const absl::Cleanup leave_role = [&] {
    on_light_work(false);
    node_.replica.SetFollowing(false);
  };
  tasks_.Spawn(WatchReplies());
  tasks_.Spawn(KeepUpWithRoots());
  const Backoff first_pauses(10ms, kLongestPause);
  Duration read_time = kStoreTimeout;
  for (Backoff backoff = first_pauses; !candidate_.elected();) {
    NoteLeadership();
    WatchLeader();
    if (const Instant poll_time = PollTime(); Now() < poll_time) {
      on_light_work(upstream_->established() && !upstream_->withheld());
      // Look again soon, since quicker pushes make the next one overdue sooner.
      co_await wake_.WaitUntil(std::min(poll_time, Now() + 2 * kLongestPollInterval));
      continue;
    }

    on_light_work(false);
    const Instant asked_at = Now();
    Result<bool> at_tail = co_await Within(asked_at + read_time, ReadStore());
    if (const Duration took = Elapsed(asked_at, Now()); at_tail.ok() || took >= read_time) {
      read_time = std::clamp<Duration>(2 * took, kStoreTimeout, kLongestRead);
    }
    // A look takes several requests, and any may fail. So it is tried again as often as a poll.
    const bool unanswered = at_tail.Is(ErrorCode::kUnavailable) && !node_.replica.full();
    const Duration longest_pause = unanswered ? kLongestPollInterval : kLongestPause;
    polled_at_ = at_tail.ok() && *at_tail ? asked_at : kLongAgo;
    if (polled_at_ != kLongAgo) look_time_ = Elapsed(asked_at, Now());
    RefuseOtherStore();
    WatchLeader();
    if (polled_at_ != kLongAgo && !MayBeOnACopy()) {
      const Status acted =
          co_await Within(Now() + kStoreTimeout + kRequestsToTakeOver * request_time(),
                          candidate_.Act(asked_at, request_time()));
      if (!acted.ok()) at_tail = acted.error();
    }
    NoteEndOfLog();
    if (at_tail.ok()) {
      backoff = first_pauses;
      co_await Yield();
    } else {
      Report(at_tail.error());
      // A try that was slow to fail has been pause enough.
      co_await backoff.Wait().OrAt(asked_at + longest_pause, kOk);
    }
  }
  node_.shares_store = true;
}

void Follower::NoteEndOfLog() {
  Freezes& freezes = node_.shared.freezes;
  if (polled_at_ == kLongAgo || freezes.has_reference()) return;
  freezes.SetReference(node_.replica.view().applied, polled_at_, Freezes::Source::kEndOfLog);
}

void Follower::NoteLeadership() {
  if (std::exchange(log_moved_, false)) {
    const View& view = node_.replica.view();
    upstream_.emplace(node_, [this] { wake_.Notify(); });
    node_.turns.Note(view.leadership->name);
  }
  if (const auto& successor = tailer_.tail().handover) node_.turns.Note(successor->name);
}

bool Follower::MayBeOnACopy() const {
  return !node_.shares_store &&
         MayBeACopy(node_.shared.environment.storage, *node_.replica.view().state, tailer_.tail());
}

void Follower::RefuseOtherStore() {
  // Short of the tail, this store's log may yet name another leader.
  if (polled_at_ == kLongAgo || log_moved_ || !upstream_) return;
  const View& view = node_.replica.view();
  const Duration patience = LongestStandstill(view.state->settings.lease, look_time_);
  const bool stands_still = polled_at_ > tailer_.tail().moved_at + patience;
  if (!upstream_->elsewhere() && !(stands_still && MayBeOnACopy())) return;
  node_.retiring = true;
  const std::string& leader = view.leadership->peer_address;
  node_.shared.environment.on_fatal(MakeError(
      ErrorCode::kInvalid,
      "{} uses another store, and one of the two is a copy. Give all nodes "
      "the same --store. To clone a cluster, use `varve clone`. If you have "
      "moved the store, put it back or renamed its machine, and no node will use another copy "
      "again, run `varve takeover --store-has-moved` on this one",
      leader.empty() ? "this cluster" : fmt::format("the last leader, at {},", leader)));
}

Instant Follower::PollTime() const {
  const Duration lease = node_.replica.view().state->settings.lease;
  const Tail& tail = tailer_.tail();
  if (node_.replica.full() || tailer_.has_gap()) return kLongAgo;
  const bool changing = tail.handover || tail.campaigns() > 0;
  const bool handing_over =
      candidate_.awaits_rival() || (changing && Now() < tail.moved_at + lease / 4);
  const Instant due = polled_at_ + (handing_over ? kHandoverPollInterval
                                                 : std::min(lease / 20, kLongestPollInterval));
  // A push is due every quarter of a lease. But a busy leader that stops dead leaves records that
  // it never pushed, and the wait before an election starts only when those have been read.
  const Tailer::Pushes& pushes = tailer_.pushes();
  const Duration patience = std::clamp(kLateGaps * pushes.usual_gap, lease / 16, lease * 3 / 8);
  Instant pushed_until = kLongAgo;
  if (upstream_ && upstream_->established() && !upstream_->withheld() && !changing &&
      !handing_over) {
    const Instant replied_at = upstream_->replied_at();
    const Instant heard_at = std::max(pushes.last_at, replied_at);
    pushed_until = std::min({pushes.last_at + patience, replied_at + kComplaintInterval,
                             heard_at + 2 * node_.shared.tuning.probes.idle_interval});
  }
  return std::min(std::max(due, pushed_until), candidate_.Due(request_time()));
}

Task<Result<bool>> Follower::ReadStore() {
  Replica& replica = node_.replica;
  if (replica.full()) {
    REACHED("follower.ingest_full");
    if ((co_await replica.LoadCommitted()).ok()) co_return false;
    CO_RETURN_IF_ERROR(co_await replica.LoadNewestRoot());
    if (replica.full()) {
      co_return Error{ErrorCode::kUnavailable,
                      "ingest is full, and no checkpoint can be loaded to prune it"};
    }
    co_return false;
  }

  const Instant asked_at = Now();
  const Result<Tailer::Found> found = co_await tailer_.Poll();
  if (found.Is(ErrorCode::kCorrupt)) replica.SetDamage(found.error());
  if (found.ok() && *found == Tailer::Found::kTail) replica.SetDamage(std::nullopt);
  // A checkpoint may cover a damaged record, as it does a collected one.
  if (found.ok() ? *found == Tailer::Found::kCollected : found.Is(ErrorCode::kCorrupt)) {
    CO_RETURN_IF_ERROR(co_await replica.LoadNewestRoot());
  }
  CO_RETURN_IF_ERROR(found);
  if (*found == Tailer::Found::kTail && tailer_.lacks_latches()) {
    node_.shared.environment.on_fatal(UnprovedEnd());
    co_return UnprovedEnd();
  }

  const Timestamp date = DateOf(*node_.shared.environment.storage.store);
  if (tailer_.complete_at() > replica.view().freshness.fresh_at) {
    REACHED("follower.fresh_from_store");
    replica.Prove(
        {Proof::Source::kGrowingLog, tailer_.complete_at(), replica.applied_slot(), date});
  }
  if (*found == Tailer::Found::kTail && tailer_.tail_is_proved() &&
      !tailer_.may_lack_held_batches() && !MayBeOnACopy()) {
    replica.Prove({Proof::Source::kStore, asked_at, tailer_.last_batch(), date});
  }
  co_return *found == Tailer::Found::kTail;
}

void Follower::Report(const Error& error) {
  if (Now() < reported_at_ + kReportInterval) return;
  reported_at_ = Now();
  spdlog::warn("cannot follow the log in the store: {}", error);
}

// A node that is pushed the log reads no roots. A look at the tail must search past all that it has
// missed, and that would hold up its election.
Task<> Follower::KeepUpWithRoots() {
  const View& view = node_.replica.view();
  for (Duration pause = kRootCheckInterval;; co_await Sleep(pause)) {
    const auto is_current = [&] {
      const Root& known = node_.roots.known();
      return known.settled && known.checkpoint.id >= view.checkpoint->id();
    };
    if (!is_current()) std::ignore = co_await Within(Now() + kStoreTimeout, node_.roots.Advance());
    // A checkpoint's root comes some time after its pickup.
    pause = is_current() ? kRootCheckInterval : std::min(2 * pause, kLongestRootCheckInterval);
  }
}

// Not a part of Run, since on a slow store one look at the log can outlast a complaint.
Task<> Follower::WatchReplies() {
  for (;; co_await Sleep(kLongestPollInterval)) {
    WatchLeader();
    // If a new epoch has just begun, it was the previous leader that did not reply.
    if (upstream_ && !log_moved_) complainer_.Watch(*upstream_, look_time_);
  }
}

}  // namespace varve
