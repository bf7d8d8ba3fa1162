#include "cluster/following/follower.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/following/leader_clock.h"
#include "cluster/messages/complaints.h"
#include "log/bid.h"

namespace varve {
namespace {

Counter campaigns("campaigns", "Fences that this node has tried to create");

// A fence claims at least this lease, so that its writer has time to get its first record in.
constexpr Duration kLeastFenceLease = 1s;
constexpr Duration kStoreTimeout = 10s;
// A record crosses the link up to four times to get its twin, so this suits one of 1 Mbit/s.
constexpr size_t kLeastTwinnedBytesPerSecond = 32 * kKiB;
// Between tries that fail, such as at a damaged log or to take over.
constexpr Duration kLongestPause = 500ms;
constexpr Duration kHandoverPollInterval = 2ms;
constexpr Duration kLongestPollInterval = 50ms;
// A push is late after this many of the usual gaps.
constexpr int kLateGaps = 8;
// A look at the tail reads the next slot, and then searches for a newer root.
constexpr int kRequestsInALook = 3;
constexpr Duration kRootCheckInterval = 1s;
constexpr uint64_t kPickupsBetweenRootSearches = 4;
constexpr Duration kReportInterval = 5s;

}  // namespace

Follower::Follower(NodeContext& node)
    : node_(node), tailer_(node.replica.tailer()), salvage_(node) {
  OnLogMoved();
}

void Follower::OnLogMoved() {
  // The caller may be the upstream link itself, so leave it to Run to replace that link.
  log_moved_ = true;
  wake_.Notify();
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
  for (Backoff backoff = first_pauses; !elected();) {
    NoteLeadership();
    if (const Instant poll_time = PollTime(); Now() < poll_time) {
      on_light_work(upstream_->established() && !upstream_->withheld());
      // Look again soon, since quicker pushes make the next one overdue sooner.
      co_await wake_.WaitUntil(std::min(poll_time, Now() + 2 * kLongestPollInterval));
      continue;
    }

    on_light_work(false);
    const Instant asked_at = Now();
    Result<bool> at_tail = co_await Within(asked_at + kStoreTimeout, ReadStore());
    // A look takes several requests, and any may fail. So it is tried again as often as a poll.
    const bool unanswered = at_tail.Is(ErrorCode::kUnavailable) && !node_.replica.full();
    const Duration longest_pause = unanswered ? kLongestPollInterval : kLongestPause;
    polled_at_ = at_tail.ok() && *at_tail ? asked_at : kLongAgo;
    if (polled_at_ != kLongAgo) look_time_ = Elapsed(asked_at, Now());
    RefuseOtherStore();
    if (polled_at_ != kLongAgo) {
      if (const Status acted = co_await Within(Now() + TimeToAct(), ActAtTail()); !acted.ok()) {
        at_tail = acted.error();
      }
    }
    if (polled_at_ != kLongAgo && !node_.shared.freezes.has_reference()) {
      node_.shared.freezes.SetReference(node_.replica.view().applied, asked_at,
                                        Freezes::Source::kEndOfLog);
    }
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

void Follower::NoteLeadership() {
  if (std::exchange(log_moved_, false)) {
    const View& view = node_.replica.view();
    upstream_.emplace(node_, [this] { wake_.Notify(); });
    node_.turns.Note(view.leadership->name);
    stagger_ = Jitter(std::min(view.state->settings.lease / 16, kLongestPollInterval));
  }
  if (const auto& successor = tailer_.tail().handover) node_.turns.Note(*successor);
}

void Follower::RefuseOtherStore() {
  // Short of the tail, this store's log may yet name another leader.
  if (polled_at_ == kLongAgo || log_moved_ || !upstream_ || !upstream_->elsewhere()) return;
  node_.retiring = true;
  node_.shared.environment.on_fatal(MakeError(
      ErrorCode::kInvalid,
      "the leader at {} uses another store, and one of the two is a copy. Give all nodes the same "
      "--store, and stop them all to change it. To clone a cluster, use `varve backup` and `varve "
      "restore`",
      node_.replica.view().leadership->peer_address));
}

Instant Follower::PollTime() const {
  const Duration lease = node_.replica.view().state->settings.lease;
  const Tailer::Tail& tail = tailer_.tail();
  if (node_.replica.full() || tailer_.has_gap()) return kLongAgo;
  const bool handing_over = (tail.handover || tail.is_fence) && Now() < tail.read_at + lease / 4;
  const Instant due = polled_at_ + (handing_over ? kHandoverPollInterval
                                                 : std::min(lease / 20, kLongestPollInterval));
  // A push is due every quarter of a lease. But a busy leader that stops dead leaves records that
  // it never pushed, and the wait for its lease starts only when those have been read (F2).
  const Tailer::Pushes& pushes = tailer_.pushes();
  const Duration patience = std::clamp(kLateGaps * pushes.usual_gap, lease / 16, lease * 3 / 8);
  const Instant pushed_until =
      upstream_ && upstream_->established() && !upstream_->withheld() && !tail.handover
          ? std::min(pushes.last_at + patience, upstream_->replied_at() + kComplaintInterval)
          : kLongAgo;
  return std::min(std::max(due, pushed_until), ElectionTime());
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
  if (found.Is(ErrorCode::kFull) && fence_) co_await MakeRoom();
  if (found.Is(ErrorCode::kCorrupt)) replica.SetDamage(found.error());
  if (found.ok() && *found == Tailer::Found::kTail) replica.SetDamage(std::nullopt);
  // A checkpoint may cover a damaged record, as it does a collected one.
  if (found.ok() ? *found == Tailer::Found::kCollected : found.Is(ErrorCode::kCorrupt)) {
    CO_RETURN_IF_ERROR(co_await replica.LoadNewestRoot());
  }
  CO_RETURN_IF_ERROR(found);

  if (upstream_) upstream_->CreditReplies();
  // Records that have been read, but are not known to be confirmed, may have been acknowledged.
  const bool has_all =
      *found == Tailer::Found::kTail && replica.applied_slot() + 1 == tailer_.next().slot;
  const Instant witnessed_at = has_all ? asked_at : tailer_.fresh_at();
  Freshness& freshness = replica.freshness();
  if (tailer_.fresh_at() > freshness.fresh_at) REACHED("follower.fresh_from_store");
  if (tailer_.fresh_at() > freshness.fresh_at || witnessed_at > freshness.witnessed_at ||
      tailer_.timed_at() > freshness.timed_at) {
    freshness.timed_at = std::max(freshness.timed_at, tailer_.timed_at());
    freshness.fresh_at = std::max(freshness.fresh_at, tailer_.fresh_at());
    freshness.witnessed_at = std::max(freshness.witnessed_at, witnessed_at);
    replica.Publish();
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
  for (uint64_t pickups = view.pickups;; co_await Sleep(kRootCheckInterval)) {
    if (view.pickups < pickups + kPickupsBetweenRootSearches) continue;
    pickups = view.pickups;
    std::ignore = co_await Within(Now() + kStoreTimeout, node_.roots.Advance());
  }
}

// Not a part of Run, since on a slow store one look at the log can outlast a complaint.
Task<> Follower::WatchReplies() {
  for (;; co_await Sleep(kLongestPollInterval)) {
    // If a new epoch has just begun, it was the previous leader that did not reply.
    if (!upstream_ || log_moved_) continue;
    ComplainIfUnheard();
    WithdrawIfHeard();
  }
}

// The store shows it by a slot that was empty and then filled. A node that never gets to the tail
// has the records' dates, and one that is always pushed them first has the pushes.
bool Follower::LeaderWritesUnheard() const {
  const View& view = node_.replica.view();
  const Instant replied_at = upstream_->replied_at();
  const Instant grown_by = std::max(tailer_.fresh_at(), view.applied_by);
  const std::optional<ClusterTime>& told = view.freshness.clock;
  const bool dated_later = told && view.leader_has_written &&
                           view.applied_ts() > told->ts +
                                                   Elapsed(view.freshness.clock_at, replied_at) +
                                                   kComplaintInterval;
  if (upstream_->pushed_steadily()) return true;
  return (tailer_.fresh_at() > replied_at || dated_later) &&
         Now() < grown_by + kComplaintInterval + 2 * look_time_;
}

void Follower::ComplainIfUnheard() {
  const Instant now = Now();
  const Instant since = std::max(upstream_->replied_at(), complained_at_);
  if (now < since + kComplaintInterval || !LeaderWritesUnheard()) return;
  REACHED("follower.complained");
  complained_at_ = now;
  may_have_complaints_ = true;
  tasks_.Spawn(SendComplaint());
}

Task<Duration> Follower::RequestTime() const {
  if (node_.complaint_time > 0s) co_return node_.complaint_time;
  Store& store = *node_.shared.environment.storage.store;
  const int requests = StorePace::RequestsInACreate(store);
  if (look_time_ > 0s) co_return requests* look_time_ / kRequestsInALook;
  // It has been pushed all the log so far.
  const Instant began = Now();
  std::ignore = co_await store.Get(RecordName(tailer_.next()), {.lane = Lane::kLog, .size = 1})
                    .OrAt(began + kComplaintInterval, TimedOut());
  co_return requests* Elapsed(began, Now());
}

Task<> Follower::SendComplaint() {
  const Member& self = node_.shared.self;
  const Epoch epoch = node_.replica.view().leadership->epoch;
  TaskScope scope;
  const Future<Duration> request = Start(scope, RequestTime());
  Complaint complaint{.reach = co_await node_.scout.Survey()};
  complaint.request = co_await request;
  const View& later = node_.replica.view();
  complaint.may_lead = self.may_lead && !node_.retiring &&
                       !StorePace::IsTooSlow(*node_.shared.environment.storage.store,
                                             complaint.request, later.state->settings.lease);
  // Others will wait for nine such requests, so an old complaint's time gives way to a look's.
  if (look_time_ > 0s && Now() > node_.complaint_timed_at + 5 * kComplaintInterval) {
    complaint.request = std::min(complaint.request, look_time_);
  }
  const Instant began = Now();
  // A failure does no harm, since the node soon complains again.
  const Status made = co_await Complain(*node_.shared.environment.storage.store, self.name,
                                        std::move(complaint), epoch, later.EstimateTime(began).ts);
  if (!made.ok()) co_return;
  node_.complaint_timed_at = Now();
  node_.complaint_time = Elapsed(began, Now());
}

void Follower::WithdrawIfHeard() {
  // Wait for a reply well after the complaint, so that a link that lets only a rare reply through
  // does not withdraw it.
  if (!may_have_complaints_ || !upstream_->established() ||
      upstream_->replied_at() < complained_at_ + kComplaintInterval) {
    return;
  }
  may_have_complaints_ = false;
  tasks_.Spawn(WithdrawComplaints(*node_.shared.environment.storage.store, node_.shared.self.name));
}

Instant Follower::ElectionTime() const {
  const Member& self = node_.shared.self;
  if (!self.may_lead || node_.retiring) return Instant::max();
  const Tailer::Tail& tail = tailer_.tail();
  if (tail.handover == self.name || fence_unanswered()) return tail.read_at;
  const Duration wait = tail.handover && !tail.handover->empty() ? TimeForSuccessor() : tail.lease;
  if (PLANTED_BUG("fenced_within_lease")) return tail.read_at + wait / 2;
  return tail.read_at + wait + wait / kDriftDivisor + stagger_;
}

// The node that handed over knew of it first, and is the last that should win.
Duration Follower::TimeForSuccessor() const {
  const View& view = node_.replica.view();
  const Duration lease = view.state->settings.lease;
  const Duration time =
      std::max({lease, tailer_.tail().lease, kRequestsToTakeOver * look_time_ / kRequestsInALook});
  return view.leadership->name == node_.shared.self.name ? time + lease / 8 + 4 * look_time_ : time;
}

// A try that runs out of time starts all over, so it must allow for reading and copying the last
// records over a narrow link (L12).
Duration Follower::TimeToAct() const {
  size_t bytes = 0;
  for (const Tailer::Unconfirmed& held : tailer_.unconfirmed()) bytes += held.record.bytes();
  return kStoreTimeout + std::chrono::seconds(bytes / kLeastTwinnedBytesPerSecond);
}

Task<Status> Follower::ActAtTail() {
  if (IsLeftWithUnconfirmed()) co_return co_await ConfirmEnd();
  if (elected() || Now() < ElectionTime()) co_return kOk;
  polled_at_ = kLongAgo;
  co_return co_await Campaign();
}

bool Follower::IsLeftWithUnconfirmed() const {
  const Tailer::Tail& tail = tailer_.tail();
  const Duration wait = tail.handover ? TimeForSuccessor() : tail.lease;
  if (node_.shared.self.may_lead || !tailer_.ends_unconfirmed()) return false;
  return Now() >= tail.read_at + wait + wait / kDriftDivisor;
}

Task<Status> Follower::ConfirmEnd() {
  const LogPosition end = tailer_.next();
  const Timestamp now = node_.replica.view().EstimateTime(Now()).ts;
  // A store that shows records before it has synced them has done so once it answers any create.
  may_have_complaints_ = true;
  CO_RETURN_IF_ERROR(co_await Complain(*node_.shared.environment.storage.store,
                                       node_.shared.self.name, {}, end.epoch, now));
  co_return co_await tailer_.ConfirmUpTo(end);
}

Task<Status> Follower::Campaign() {
  if (fence_unanswered()) co_return co_await SendFence();
  const LogPosition position = tailer_.next();
  // The bid goes beside the other requests, so as not to hold up the election. Nobody leads before
  // the first fence, so that needs none.
  Store& store = *node_.shared.environment.storage.store;
  TaskScope scope;
  std::optional<Future<Result<bool>>> bid;
  if (store.may_misplace() && position.epoch != Epoch{}) bid = Start(scope, Bid(store, position));
  const Instant looked_at = Now();
  if (!PLANTED_BUG("lost_record_taken_for_tail")) CO_RETURN_IF_ERROR(co_await tailer_.LookBeyond());
  // Where a create is two requests, the look would make the first lease too short (F12).
  if (!bid) node_.election_pace.Note(looked_at);
  const auto at_end = [&] { return tailer_.next() == position && !tailer_.has_gap(); };
  if (!at_end()) co_return kOk;
  const Status twinned = co_await tailer_.TwinUnconfirmed();
  if (twinned.Is(ErrorCode::kFull)) co_await MakeRoom();
  CO_RETURN_IF_ERROR(twinned);
  if (bid) {
    const Result<bool> still_empty = co_await *bid;
    if (still_empty.Is(ErrorCode::kFull)) co_await MakeRoom();
    CO_RETURN_IF_ERROR(still_empty);
    node_.election_pace.Note(looked_at);
    if (!*still_empty) co_return kOk;
  }
  if (!at_end()) co_return kOk;

  if (!HasTimeLeft(node_.replica.view().applied)) {
    co_return Error{ErrorCode::kCorrupt, "the log's clock is too far ahead to go on from"};
  }
  if (!fence_ || fence_->position != position) {
    const Member& self = node_.shared.self;
    const Epoch epoch{position.epoch.number + 1, Executor::Current().Random()};
    // A distant successor needs as long again for its first record.
    const Duration granted = tailer_.tail().handover == self.name ? tailer_.tail().lease : 0s;
    fence_ = {
        .position = position,
        .confirmed = position.slot - 1,
        .lease = std::max({node_.replica.view().state->settings.lease, kLeastFenceLease, granted}),
        .body = Fence{{epoch, self.name, self.peer_address}}};
    node_.fence_lease_until = Now() + fence_->lease;
  }
  co_return co_await SendFence();
}

Task<Status> Follower::SendFence() {
  PAUSE_POINT("election.before_fence");
  campaigns.Add();
  const Storage& storage = node_.shared.environment.storage;
  const Instant sent_at = Now();
  const Status created = co_await storage.store->Create(
      RecordName(fence_->position), SealRecord(storage.cluster, *fence_), Lane::kLog);
  if (created.ok()) node_.election_pace.Note(sent_at);
  PAUSE_POINT("election.fenced");
  if (created.Is(ErrorCode::kFull)) co_await MakeRoom();
  // Whatever the store said, only the next poll, under L5 and L12, tells who won.
  if (created.Is(ErrorCode::kExists)) REACHED("election.slot_taken");
  if (!created.Is(ErrorCode::kExists)) CO_RETURN_IF_ERROR(created);
  tailer_.OnOwnFence(*fence_, created.ok());
  co_return kOk;
}

Task<> Follower::MakeRoom() {
  REACHED("election.made_room");
  co_await salvage_.MakeRoom();
}

bool Follower::fence_unanswered() const {
  return fence_ && fence_->next() == tailer_.next() &&
         node_.replica.applied_slot() < fence_->position.slot;
}

bool Follower::elected() const {
  // The fence may have confirmed a record that Campaign had not yet seen applied.
  const View& view = node_.replica.view();
  return fence_ && fence_->next().epoch == view.leadership->epoch && HasTimeLeft(view.applied);
}

}  // namespace varve
