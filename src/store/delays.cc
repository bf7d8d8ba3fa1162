#include "store/delays.h"

#include <cmath>

namespace varve {

Duration Delays::Next(bool hedged) {
  if (tail_ <= median_) return median_;
  const std::lock_guard lock(mutex_);
  const Duration first = Draw();
  if (!hedged) return first;
  Duration delay = first;
  const Duration patience = timer_.patience();
  for (int64_t waits = 1; waits * patience < delay; waits *= 2) {
    if (timer_.Spend(waits)) delay = std::min(first, waits * patience + Draw());
  }
  timer_.Record(delay);
  return delay;
}

Duration Delays::Draw() {
  constexpr double kDeviationsToP99 = 2.326;
  std::lognormal_distribution factor(0.0, std::log(1.0 * tail_ / median_) / kDeviationsToP99);
  return std::chrono::duration_cast<Duration>(factor(random_) * median_);
}

}  // namespace varve
