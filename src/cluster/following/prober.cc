#include "cluster/following/prober.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

Counter probes_sent("probes_sent", "Probes that this node has sent to a leader");

// Makes room in a full queue by forgetting its newest entry. The oldest always stays, or a node
// whose replies come late would never live to use one.
template <typename T>
void MakeRoom(std::deque<T>& queue, size_t most) {
  if (queue.size() >= std::max<size_t>(most, 2)) queue.pop_back();
}

}  // namespace

Instant Prober::Due(bool awaits_relay) const {
  if (node_.forwarder.gate().link_window().NeedsProbe(forwarded_)) return kLongAgo;
  const Instant lull_overdue = lull_heard_at_ + 2 * node_.shared.tuning.lull;
  Instant due = probed_at_ + tuning_.idle_interval;
  if (awaits_relay) {
    due = std::min(due, std::max(probed_at_ + tuning_.verdict_interval, lull_overdue));
  }
  const Instant arrived = node_.shared.probe_demand.newest();
  if (arrived == kLongAgo || unanswered_.size() >= tuning_.most_unanswered) return due;

  const Duration spacing =
      unanswered_.empty() ? spacing_ : std::max(spacing_, tuning_.overlap_spacing);
  const Duration spacing_in_lulls =
      std::min(std::max(tuning_.spacings_in_lulls * spacing_, tuning_.least_spacing_in_lulls),
               tuning_.most_spacing_in_lulls);
  return std::min(due, std::max({probed_at_ + spacing, std::min(arrived, Now()) + 1ns,
                                 std::min(probed_at_ + spacing_in_lulls, lull_overdue)}));
}

Probe Prober::Next() {
  ProbeDemand& demand = node_.shared.probe_demand;
  const bool for_read = demand.newest() != kLongAgo;
  probed_at_ = Now();
  demand.OnProbeSent(probed_at_);
  MakeRoom(unanswered_, tuning_.most_unanswered);
  forwarded_ = node_.forwarder.gate().link_window().sent();
  unanswered_.push_back({++last_id_, probed_at_, forwarded_});
  probes_sent.Add();
  if (for_read) last_read_id_ = last_id_;
  const Duration round_trip = std::max(round_trip_, Elapsed(unanswered_.front().at, probed_at_));
  return {last_id_,
          node_.holds(),
          Executor::Current().WallTime(),
          for_read,
          node_.replica.applied_slot(),
          round_trips_.Queued(round_trip),
          node_.replica.view().EstimateTime(probed_at_).ts,
          node_.replica.view().freshness.clock.value_or(ClusterTime{}).ts,
          !node_.shared.environment.store_answers()};
}

void Prober::OnLinkBroken() {
  // The leader proves its lead early only for a read that it has been told of on the same link.
  if (last_read_id_ > proved_id_) node_.shared.probe_demand.Request(Now());
  last_read_id_ = 0;
  unanswered_.clear();
  marks_.clear();
  round_trips_.Forget();
  probed_at_ = kLongAgo;
}

std::optional<Duration> Prober::OnReply(const ProbeReply& reply) {
  // Replies come in order, so earlier probes will get none. Drop them even if this one is unknown.
  while (!unanswered_.empty() && unanswered_.front().id < reply.id) unanswered_.pop_front();
  if (unanswered_.empty() || unanswered_.front().id != reply.id) return std::nullopt;
  const Instant now = Now();
  const Instant sent_at = unanswered_.front().at;
  const uint64_t forwarded = unanswered_.front().forwarded;
  unanswered_.pop_front();
  spacing_ = reply.spacing;
  node_.forwarder.gate().SetLeaderBackedUp(reply.backed_up);
  Freezes& freezes = node_.shared.freezes;
  CheckForFreeze(reply.sent_at);
  freezes.CheckStamp(reply.clock);
  freezes.SetReference(reply.clock, sent_at);
  if (sent_at > freezes.noticed_at()) {
    leader_clock_.Learn(reply.sent_at, PLANTED_BUG("lull_runs_from_reply") ? now : sent_at);
  }
  MakeRoom(marks_, tuning_.most_uncredited);
  marks_.push_back({reply.confirmed, forwarded, sent_at});

  round_trip_ = Elapsed(sent_at, now);
  node_.replica.SetClock(reply.sent_at.epoch, reply.clock, now, round_trip_,
                         LeastDelay(reply.clock, now));
  round_trips_.Record(now, round_trip_);
  const Instant asked_at = PLANTED_BUG("lag_runs_from_reply") ? now : sent_at;
  MakeRoom(unproved_, tuning_.most_uncredited);
  unproved_.push_back({reply.id, asked_at, reply.confirmed});
  if (reply.proved) {
    OnProved(reply.id, reply.store_date);
  } else {
    node_.replica.Prove({Proof::Source::kReply, asked_at, reply.confirmed});
  }
  return round_trip_;
}

// The leader's clock has run on since its last reply, at nearly the rate of this node's.
Duration Prober::LeastDelay(ClusterTime said, Instant now) {
  Duration delay{};
  if (said_by_ != kLongAgo) {
    const Duration passed = Elapsed(said_by_, now);
    const Duration unaccounted = passed - passed / kDriftDivisor - (said.steady() - said_);
    delay = std::clamp(unaccounted, Duration{}, round_trip_);
  }
  said_ = said.steady();
  said_by_ = now - delay;
  return delay;
}

void Prober::OnProved(uint64_t id, Timestamp store_date) {
  std::optional<Answer> newest;
  for (; !unproved_.empty() && unproved_.front().id <= id; unproved_.pop_front()) {
    newest = unproved_.front();
  }
  if (!newest) return;
  proved_id_ = newest->id;
  node_.replica.Prove({Proof::Source::kLeader, newest->sent_at, newest->confirmed, store_date});
}

void Prober::CheckForFreeze(LeaderTime passed) {
  Freezes& freezes = node_.shared.freezes;
  // Or the host would later show the same freeze again.
  freezes.CheckHostClock();
  if (leader_clock_.asked_at() <= freezes.noticed_at()) leader_clock_ = {};
  const Duration lost = Elapsed(Now(), leader_clock_.NoLaterThan(passed));
  if (lost <= 0s || PLANTED_BUG("freeze_unnoticed") || PLANTED_BUG("lull_runs_from_reply")) return;
  REACHED("freezes.shown_by_leaders_clock");
  freezes.Report(lost);
  leader_clock_ = {};
}

void Prober::OnLull(const Lull& lull) {
  CheckForFreeze({lull.end.epoch, lull.end.since_start - lull.length});
  if (!node_.shared.freezes.counted()) return;
  const Freshness& freshness = node_.replica.view().freshness;
  // A node whose probes go unanswered is cut off, whatever it still hears (F3).
  const Instant end = std::min(leader_clock_.NoLaterThan(lull.end), freshness.vouched_at + kMaxLag);
  if (lull.confirmed > node_.replica.applied_slot() ||
      end <= std::max(freshness.vouched_at, freshness.promise.until)) {
    return;
  }
  lull_heard_at_ = Now();
  if (end > lull_heard_at_) REACHED("prober.vouched_ahead");
  node_.replica.SetPromise({leader_clock_.asked_at(), end});
  node_.replica.Publish();
}

Duration Prober::Delay() const {
  if (marks_.empty() && unanswered_.empty()) return 0s;
  const Duration age =
      Elapsed(marks_.empty() ? unanswered_.front().at : marks_.front().sent_at, Now());
  return round_trips_.Queued(age);
}

void Prober::CreditLink(Slot pushed) {
  node_.forwarder.gate().OnPushed(pushed, Delay());
  std::optional<uint64_t> forwarded;
  for (; !marks_.empty() && marks_.front().confirmed <= pushed; marks_.pop_front()) {
    forwarded = marks_.front().forwarded;
  }
  if (forwarded) node_.forwarder.gate().OnCarried(*forwarded, round_trips_.least());
}

}  // namespace varve
