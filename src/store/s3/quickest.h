#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace varve {

// The store's quickest recent answer, which shows how long it takes with no queue.
class Quickest {
 public:
  // Duration::max() until there has been one.
  Duration time() const { return std::min(times_[0], times_[1]); }

  void Record(Instant now, Duration took) {
    if (now >= period_began_ + kPeriod) {
      period_began_ = now;
      times_ = {took, times_[0]};
    }
    times_[0] = std::min(times_[0], took);
  }

 private:
  // An answer is forgotten after one or two of these, since a store may become slower.
  static constexpr Duration kPeriod = 60s;

  Instant period_began_ = kLongAgo;
  std::array<Duration, 2> times_{Duration::max(), Duration::max()};  // This period's, the last.
};

}  // namespace varve
