#include "cluster/following/election.h"

#include <algorithm>

#include "cluster/messages/complaints.h"
#include "log/store_pace.h"

namespace varve {
namespace {

// Candidates that keep cutting each other short wait twice as long each time, up to this often.
constexpr int64_t kMostDoublings = 5;

// Nobody leads or stands, so a claim deposes nobody.
bool IsVacant(const Tail& tail) {
  return tail.campaigns() == 0 && (tail.handover || tail.last_writer == 0);
}

// The last records were overdue, and nothing has been heard of their writer since. A leader that
// was only held up writes again at once, so they earn it no new wait.
bool EndsInStraggler(const Tail& tail, const Election::Circumstances& given) {
  return !IsVacant(tail) && tail.gap.length > given.lease_setting / 2 &&
         given.answered_at < tail.moved_at;
}

Duration Patience(const Tail& tail, const Election::Circumstances& given) {
  const Duration to_take_over = std::max({given.lease_setting, kRequestsToTakeOver * given.request,
                                          tail.handover.value_or(Successor{}).time_needed});
  if (tail.campaigns() > 0) {
    if (tail.campaigns() == 1) return to_take_over;
    const int64_t doublings = std::clamp<int64_t>(tail.campaigns_outwaited - 1, 0, kMostDoublings);
    return std::max(to_take_over, kLeastTimeForRival * (given.won_last ? 1 : 1 << doublings));
  }
  if (IsVacant(tail)) return tail.handover && !tail.handover->name.empty() ? to_take_over : 0s;
  return LongestStandstill(given.lease_setting, given.requests_in_a_create * given.request);
}

}  // namespace

void Election::OnKnocked(Instant began, Instant now) {
  knocked_at_ = now;
  knock_time_ = Elapsed(began, now);
}

void Election::OnOverwritten(int64_t number, Instant began, Instant now) {
  overwritten_number_ = number;
  claim_again_at_ = now + std::min(2 * Elapsed(began, now), kLeastTimeForRival);
}

bool Election::WasOverwritten(const Tail& tail) const {
  return tail.last_claim == overwritten_number_ && tail.last_start < overwritten_number_;
}

Election::Step Election::Next(const Tail& tail, const Circumstances& given, Instant looked_at,
                              Instant now) const {
  if (now < Due(tail, given)) return Step::kWait;
  if (NeedsKnock(tail)) return Step::kKnock;
  return looked_at >= KnockSettled(tail, given) ? Step::kClaim : Step::kWait;
}

Instant Election::Due(const Tail& tail, const Circumstances& given) const {
  if (NeedsKnock(tail)) return KnockTime(tail, given);
  return std::max(ClaimTime(tail, given), KnockSettled(tail, given));
}

bool Election::NeedsKnock(const Tail& tail) const {
  return !IsVacant(tail) && !WasOverwritten(tail) && knocked_at_ <= tail.moved_at;
}

// Early, so that on a slow store the knock and the look after it delay the claim little.
Instant Election::KnockTime(const Tail& tail, const Circumstances& given) const {
  const Instant claim_time = ClaimTime(tail, given);
  return claim_time -
         std::min(kRequestsToTakeOver * given.request, Elapsed(tail.moved_at, claim_time) / 4);
}

Instant Election::KnockSettled(const Tail& tail, const Circumstances& given) const {
  if (IsVacant(tail)) return kLongAgo;
  const Duration delay = knock_time_ - given.requests_in_a_create * given.request;
  return knocked_at_ + std::clamp<Duration>(delay, 0s, given.lease_setting / 4);
}

Instant Election::ClaimTime(const Tail& tail, const Circumstances& given) const {
  if (tail.campaigns() == 0 && tail.handover && tail.handover->name == name_) return tail.moved_at;
  if (WasOverwritten(tail)) return claim_again_at_ + given.stagger;
  const Duration deference = given.comes_last ? given.lease_setting / 8 + 12 * given.request : 0s;
  Instant due = tail.moved_at + Patience(tail, given);
  Instant lease_over_at = tail.lease.over_at();
  if (tail.campaigns() > 0) {
    // The rival waits for the lease too, and then writes its start.
    lease_over_at += kRequestsToTakeOver * given.request + kLeastTimeForRival / 4;
  } else if (EndsInStraggler(tail, given)) {
    const Duration create = given.requests_in_a_create * given.request;
    due =
        std::max(tail.gap.began + Patience(tail, given),
                 tail.moved_at + LongestStandstill(Heartbeat(given.lease_setting) * 5 / 4, create));
  }
  return std::max(due, lease_over_at) + deference + given.stagger;
}

}  // namespace varve
