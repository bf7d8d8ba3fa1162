#pragma once

#include <algorithm>
#include <array>

#include "base/limits.h"

namespace varve {

// How long a connection's next read may wait. The reads of a backlog share an allowance for
// waiting in vain, so they do not time out one after another. Reads that succeed use none of it.
class ReadPatience {
 public:
  // Each has its own allowance, since a node that lags may have a sound store, and the reverse.
  enum Wait : uint8_t { kCatchUp, kFetch };

  // Zero if the read should be answered only from what the node already has.
  Duration For(Wait wait, Instant now) {
    if (now >= lost_at_ + kForgetTime) Reset();
    const Duration left = kAllowance - lost_[wait];
    return left < kLeastWait ? 0s : std::min(kRequestTimeout, left);
  }

  void OnFailure(Wait wait, Instant began, Instant now) {
    if (now < began + kLeastWait) return;
    lost_[wait] += Elapsed(began, now);
    lost_at_ = now;
  }

  bool worn() const { return lost_[kCatchUp] + lost_[kFetch] > 0s; }
  void Reset() { lost_ = {}; }

 private:
  // After one timeout the next read still gets a fair try, since the trouble may be one key's.
  static constexpr Duration kAllowance = kRequestTimeout + 1s;
  // So a backlog that never ends still finds out that the trouble has.
  static constexpr Duration kForgetTime = 1s;
  static constexpr Duration kLeastWait = 100ms;

  std::array<Duration, 2> lost_{};
  Instant lost_at_ = kLongAgo;
};

}  // namespace varve
