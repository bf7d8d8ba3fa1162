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

Instant Prober::Due(bool awaits_record) const {
  if (node_.forwarder.gate().link_window().NeedsProbe(forwarded_)) return kLongAgo;
  return probed_at_ + (awaits_record ? std::min(tuning_.verdict_interval, tuning_.idle_interval)
                                     : tuning_.idle_interval);
}

Probe Prober::Next() {
  probed_at_ = Now();
  MakeRoom(unanswered_, tuning_.most_unanswered);
  forwarded_ = node_.forwarder.gate().link_window().sent();
  unanswered_.push_back({++last_id_, probed_at_, forwarded_});
  probes_sent.Add();
  const Duration round_trip = std::max(round_trip_, Elapsed(unanswered_.front().at, probed_at_));
  return {
      last_id_,
      node_.holds(),
      Executor::Current().WallTime(),
      node_.replica.applied_slot(),
      round_trips_.Queued(round_trip),
      node_.replica.view().EstimateTime(probed_at_).ts,
      node_.replica.view().heard.time.value_or(ClusterTime{}).ts,
      !node_.shared.environment.store_answers(),
      {},
      probed_at_ < node_.shared.proof_demand.newest() + node_.shared.tuning.previews.read_memory,
      node_.scrubber.scrubbed()};
}

void Prober::OnLinkBroken() {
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
  node_.forwarder.gate().SetLeaderBackedUp(reply.backed_up);
  Freezes& freezes = node_.shared.freezes;
  CheckForFreeze(reply.sent_at);
  freezes.CheckStamp(reply.clock);
  freezes.SetReference(reply.clock, sent_at);
  if (sent_at > freezes.noticed_at()) leader_clock_.Learn(reply.sent_at, sent_at);
  MakeRoom(marks_, tuning_.most_uncredited);
  marks_.push_back({reply.confirmed, forwarded, sent_at});

  round_trip_ = Elapsed(sent_at, now);
  node_.replica.SetClock(reply.sent_at.epoch, reply.clock, now, round_trip_,
                         LeastDelay(reply.clock, now));
  round_trips_.Record(now, round_trip_);
  const Instant asked_at = PLANTED_BUG("lag_runs_from_reply") ? now : sent_at;
  node_.replica.Prove(
      {Proof::Source::kReply, asked_at - reply.unsettled, reply.confirmed, {}, reply.held_ts});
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

void Prober::CheckForFreeze(LeaderTime passed) {
  Freezes& freezes = node_.shared.freezes;
  // Or the host would later show the same freeze again.
  freezes.CheckHostClock();
  if (leader_clock_.asked_at() <= freezes.noticed_at()) leader_clock_ = {};
  const Duration lost = Elapsed(Now(), leader_clock_.NoLaterThan(passed));
  if (lost <= 0s || PLANTED_BUG("freeze_unnoticed")) return;
  REACHED("freezes.shown_by_leaders_clock");
  freezes.Report(lost);
  leader_clock_ = {};
}

Duration Prober::Waited() const {
  if (marks_.empty() && unanswered_.empty()) return 0s;
  return Elapsed(marks_.empty() ? unanswered_.front().at : marks_.front().sent_at, Now());
}

void Prober::CreditLink(Slot pushed) {
  node_.forwarder.gate().OnPushed(pushed, round_trips_.Queued(Waited()));
  std::optional<uint64_t> forwarded;
  for (; !marks_.empty() && marks_.front().confirmed <= pushed; marks_.pop_front()) {
    forwarded = marks_.front().forwarded;
  }
  if (forwarded) node_.forwarder.gate().OnCarried(*forwarded, round_trips_.least());
}

}  // namespace varve
