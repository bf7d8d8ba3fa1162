#include "cluster/following/complainer.h"

#include <algorithm>

#include "base/hooks.h"
#include "cluster/messages/complaints.h"

namespace varve {

void Complainer::Watch(const Upstream& upstream, Duration look_time) {
  look_time_ = look_time;
  ComplainIfUnheard(upstream);
  WithdrawIfHeard(upstream);
}

// The store shows it by a slot that was empty and then filled. A node that never gets to the tail
// has the records' dates, and one that is always pushed them first has the pushes.
bool Complainer::LeaderWritesUnheard(const Upstream& upstream) const {
  const View& view = node_.replica.view();
  const Instant replied_at = upstream.replied_at();
  const Instant grown_by = std::max(tailer_.fresh_at(), view.applied_by);
  const std::optional<ClusterTime>& told = view.heard.time;
  const bool dated_later =
      told && view.leader_has_written &&
      view.applied_ts() > told->ts + Elapsed(view.heard.at, replied_at) + kComplaintInterval;
  if (upstream.pushed_steadily()) return true;
  return (tailer_.fresh_at() > replied_at || dated_later) &&
         Now() < grown_by + kComplaintInterval + 2 * look_time_;
}

void Complainer::ComplainIfUnheard(const Upstream& upstream) {
  const Instant now = Now();
  const Instant since = std::max(upstream.replied_at(), complained_at_);
  if (now < since + kComplaintInterval || !LeaderWritesUnheard(upstream)) return;
  REACHED("follower.complained");
  complained_at_ = now;
  may_have_complaints_ = true;
  tasks_.Spawn(SendComplaint());
}

Task<Duration> Complainer::RequestTime() const {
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

Task<> Complainer::SendComplaint() {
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

void Complainer::WithdrawIfHeard(const Upstream& upstream) {
  // Wait for a reply well after the complaint, so that a link that lets only a rare reply through
  // does not withdraw it.
  if (!may_have_complaints_ || !upstream.established() ||
      upstream.replied_at() < complained_at_ + kComplaintInterval) {
    return;
  }
  may_have_complaints_ = false;
  tasks_.Spawn(WithdrawComplaints(*node_.shared.environment.storage.store, node_.shared.self.name));
}

}  // namespace varve
