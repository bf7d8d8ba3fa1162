#include "store/delays.h"

#include <cmath>

namespace varve {

Duration Delays::Next(bool hedged) {
  if (tail_ <= median_) return median_;
  const std::lock_guard lock(mutex_);
  const Duration first = Draw();
  if (!hedged) return first;
  Duration delay = first;
  Duration last_copy{};
  int hedges = 0;
  const Duration patience = timer_.patience();
  for (int64_t waits = 1; waits * patience < delay; waits = HedgeTimer::NextDue(waits)) {
    if (!timer_.Spend(waits)) continue;
    ++hedges;
    last_copy = Draw();
    delay = std::min(first, waits * patience + last_copy);
  }
  delay < first ? timer_.Record(last_copy, hedges) : timer_.Record(first);
  return delay;
}

Duration Delays::Draw() {
  constexpr double kDeviationsToP99 = 2.326;
  std::lognormal_distribution factor(0.0, std::log(1.0 * tail_ / median_) / kDeviationsToP99);
  return std::chrono::duration_cast<Duration>(factor(random_) * median_);
}

}  // namespace varve
