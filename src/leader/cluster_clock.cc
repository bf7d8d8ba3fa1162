#include "leader/cluster_clock.h"

#include <algorithm>

#include "base/executor.h"

namespace varve {
namespace {

// The clock runs at most one part in this many fast or slow.
constexpr int kSlewDivisor = 200;
constexpr Duration kStepThreshold = 1s;

}  // namespace

// Not from the View's estimate: that may follow an earlier leader's clock, which later epochs fell
// behind, and jumping to it would age pins and history.
ClusterClock::ClusterClock(const View& view)
    : origin_(view.applied),
      origin_at_(view.applied_by),
      followed_at_(Now()),
      last_(view.applied_ts()) {}

ClusterTime ClusterClock::Read() const {
  return {std::max(origin_.ts + Elapsed(origin_at_, Now()), last_), origin_.gained};
}

ClusterTime ClusterClock::Next() {
  last_ = std::max(Read().ts, last_ + 1us);
  return {last_, origin_.gained};
}

bool ClusterClock::Follow(std::vector<Timestamp> wall_times, bool may_step) {
  // More than half of the clocks are at or past the lower median.
  const auto median = wall_times.begin() + (std::ssize(wall_times) - 1) / 2;
  std::ranges::nth_element(wall_times, median);
  const Duration behind = *median - Read().ts;
  const Duration most = Elapsed(std::exchange(followed_at_, Now()), Now()) / kSlewDivisor;
  if (may_step && behind > kStepThreshold) return StepTo(*median);
  Adjust(std::clamp(behind, -most, most));
  return false;
}

bool ClusterClock::StepTo(Timestamp wall_time) {
  const Duration behind = wall_time - Read().ts;
  if (behind > 0s) Adjust(behind);
  return behind > 0s;
}

void ClusterClock::Adjust(Duration change) {
  origin_.ts = origin_.ts + change;
  origin_.gained += std::max(change, Duration{});
}

}  // namespace varve
