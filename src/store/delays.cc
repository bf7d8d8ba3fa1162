#include "store/delays.h"

#include <cmath>

namespace varve {

Duration HedgedDelay(HedgeTimer& timer, const std::function<Duration()>& draw) {
  const Duration first = draw();
  Duration delay = first;
  Duration last_copy{};
  int hedges = 0;
  const Duration patience = timer.patience();
  for (int64_t waits = 1; waits * patience < delay; waits = HedgeTimer::NextDue(waits)) {
    if (!timer.Spend(waits)) continue;
    ++hedges;
    last_copy = draw();
    delay = std::min(first, waits * patience + last_copy);
  }
  delay < first ? timer.Record(last_copy, hedges) : timer.Record(first);
  return delay;
}

Duration Delays::Next(bool hedged) {
  if (tail_ <= median_) return median_;
  const std::lock_guard lock(mutex_);
  return hedged ? HedgedDelay(timer_, [this] { return Draw(); }) : Draw();
}

Duration Delays::Draw() {
  constexpr double kDeviationsToP99 = 2.326;
  std::lognormal_distribution factor(0.0, std::log(1.0 * tail_ / median_) / kDeviationsToP99);
  return std::chrono::duration_cast<Duration>(factor(random_) * median_);
}

}  // namespace varve
