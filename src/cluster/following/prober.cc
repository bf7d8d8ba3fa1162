#include "cluster/following/prober.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

Counter probes_sent("probes_sent", "Probes that this node has sent to a leader");

// Keeps the lag low, and the leader told of what this node holds, when no read asks for a probe.
constexpr Duration kIdleProbeInterval = 100ms;
// Only a probe's reply can show that a relay is keeping back a write's verdict.
constexpr Duration kVerdictProbeInterval = 15ms;
// A read need not wait for an earlier probe's reply, which on a slow link would double its wait.
constexpr Duration kOverlapSpacing = 1ms;
// During lulls, probes only keep up with the leader's clock, so they are spaced this many times
// further. Not too far: a twentieth of the time since the last comes off each lull, for drift.
constexpr int kSpacingsInLulls = 8;
constexpr Duration kLeastSpacingInLulls = 10ms;
constexpr Duration kMostSpacingInLulls = 25ms;
constexpr size_t kMaxUnanswered = 16;
constexpr size_t kMaxUncredited = 256;

}  // namespace

Instant Prober::Due(bool awaits_relay) const {
  if (node_.forwarder.gate().link_window().NeedsProbe(forwarded_)) return kLongAgo;
  const Instant lull_overdue = lull_heard_at_ + 2 * node_.shared.tuning.lull;
  Instant due = probed_at_ + kIdleProbeInterval;
  if (awaits_relay) due = std::min(due, std::max(probed_at_ + kVerdictProbeInterval, lull_overdue));
  const Instant arrived = node_.shared.probe_demand.newest();
  if (arrived == kLongAgo || unanswered_.size() == kMaxUnanswered) return due;

  const Duration spacing = unanswered_.empty() ? spacing_ : std::max(spacing_, kOverlapSpacing);
  const Duration spacing_in_lulls =
      std::clamp(kSpacingsInLulls * spacing_, kLeastSpacingInLulls, kMostSpacingInLulls);
  return std::min(due, std::max({probed_at_ + spacing, std::min(arrived, Now()) + 1ns,
                                 std::min(probed_at_ + spacing_in_lulls, lull_overdue)}));
}

Probe Prober::Next() {
  ProbeDemand& demand = node_.shared.probe_demand;
  const bool for_read = demand.newest() != kLongAgo;
  probed_at_ = Now();
  demand.OnProbeSent(probed_at_);
  if (unanswered_.size() == kMaxUnanswered) unanswered_.pop_back();
  forwarded_ = node_.forwarder.gate().link_window().sent();
  unanswered_.push_back({++last_id_, probed_at_, forwarded_});
  probes_sent.Add();
  const Duration round_trip = std::max(round_trip_, Elapsed(unanswered_.front().at, probed_at_));
  return {last_id_,
          node_.holds(),
          Executor::Current().WallTime(),
          for_read,
          node_.replica.applied_slot(),
          std::max<Duration>(round_trip - least_round_trip_, 0s),
          node_.replica.view().EstimateTime(probed_at_).ts};
}

void Prober::OnLinkBroken() {
  unanswered_.clear();
  marks_.clear();
  least_round_trip_ = Duration::max();
  probed_at_ = kLongAgo;
}

std::optional<Duration> Prober::OnReply(const ProbeReply& reply) {
  // Earlier probes will get no reply, and must make room even if this one has been forgotten.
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
  if (uncredited_.size() == kMaxUncredited) uncredited_.pop_back();
  uncredited_.push_back({PLANTED_BUG("lag_runs_from_reply") ? now : sent_at, reply.confirmed});
  if (marks_.size() == kMaxUncredited) marks_.pop_back();
  marks_.push_back({reply.confirmed, forwarded, sent_at});

  Freshness& freshness = node_.replica.freshness();
  freshness.clock = reply.clock;
  freshness.clock_at = now;
  round_trip_ = Elapsed(sent_at, now);
  least_round_trip_ = std::min(least_round_trip_, round_trip_);
  CreditReplies();
  return round_trip_;
}

void Prober::CheckForFreeze(LeaderTime passed) {
  Freezes& freezes = node_.shared.freezes;
  if (leader_clock_.asked_at() <= freezes.noticed_at()) leader_clock_ = {};
  const Duration lost = Elapsed(Now(), leader_clock_.NoLaterThan(passed));
  if (lost <= 0s || PLANTED_BUG("freeze_unnoticed")) return;
  REACHED("freezes.shown_by_leaders_clock");
  freezes.Report(lost);
  leader_clock_ = {};
}

void Prober::OnLull(const Lull& lull) {
  CheckForFreeze({lull.end.epoch, lull.end.since_start - lull.length});
  Freshness& freshness = node_.replica.freshness();
  // A node whose probes go unanswered is cut off, whatever it still hears (F3).
  const Instant end = std::min(leader_clock_.NoLaterThan(lull.end), freshness.vouched_at + kMaxLag);
  if (lull.confirmed > node_.replica.applied_slot() ||
      end <= std::max(freshness.vouched_at, freshness.lull_until)) {
    return;
  }
  lull_heard_at_ = Now();
  if (end > lull_heard_at_) REACHED("prober.vouched_ahead");
  freshness.lull_until = end;
  node_.replica.Publish();
}

void Prober::CreditReplies() {
  Instant sent_at = kLongAgo;
  while (!uncredited_.empty() && uncredited_.front().confirmed <= node_.replica.applied_slot()) {
    sent_at = uncredited_.front().sent_at;
    uncredited_.pop_front();
  }
  if (sent_at == kLongAgo) return;
  Freshness& freshness = node_.replica.freshness();
  freshness.vouched_at = std::max(freshness.vouched_at, sent_at);
  freshness.fresh_at = std::max(freshness.fresh_at, sent_at);
  node_.replica.Publish();
}

Duration Prober::Delay() const {
  if (marks_.empty() && unanswered_.empty()) return 0s;
  const Duration age =
      Elapsed(marks_.empty() ? unanswered_.front().at : marks_.front().sent_at, Now());
  return age - std::min(age, least_round_trip_);
}

void Prober::CreditLink(Slot pushed) {
  node_.forwarder.gate().OnPushed(pushed, Delay());
  std::optional<uint64_t> forwarded;
  for (; !marks_.empty() && marks_.front().confirmed <= pushed; marks_.pop_front()) {
    forwarded = marks_.front().forwarded;
  }
  if (forwarded) node_.forwarder.gate().OnCarried(*forwarded, least_round_trip_);
}

}  // namespace varve
