#pragma once

#include <algorithm>

#include "base/limits.h"

namespace varve {

// How long a connection's next read may wait. The reads of a backlog share one allowance for
// waiting in vain, so they do not time out one after another. Reads that succeed use none of it.
class ReadPatience {
 public:
  // Zero if the read should be answered only from what the node already has.
  Duration At(Instant now) {
    if (now >= lost_at_ + kForgetTime) Reset();
    return kAllowance - lost_ < kLeastWait ? 0s : std::min(kRequestTimeout, kAllowance - lost_);
  }

  void OnFailure(Instant began, Instant now) {
    if (now < began + kLeastWait) return;
    lost_ += Elapsed(began, now);
    lost_at_ = now;
  }

  bool worn() const { return lost_ > 0s; }
  void Reset() { lost_ = {}; }

 private:
  // After one timeout the next read still gets a fair try, since the trouble may be one key's.
  static constexpr Duration kAllowance = kRequestTimeout + 1s;
  // So a backlog that never ends still finds out that the trouble has.
  static constexpr Duration kForgetTime = 1s;
  static constexpr Duration kLeastWait = 100ms;

  Duration lost_{};
  Instant lost_at_ = kLongAgo;
};

}  // namespace varve
