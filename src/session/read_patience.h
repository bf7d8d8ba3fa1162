#pragma once

#include <algorithm>
#include <array>

#include "base/limits.h"
#include "flow/tuning.h"

namespace varve {

// How long a connection's next read may wait. Pipelined reads share one allowance for waiting in
// vain, so that they do not each take a full timeout in turn. Reads that succeed use none of it.
class ReadPatience {
 public:
  // Each has its own allowance, since a node that lags may have a sound store, and the reverse.
  enum Wait : uint8_t { kCatchUp, kFetch };

  explicit ReadPatience(const PatienceTuning& tuning) : tuning_(tuning) {}

  // Zero if the read should be answered only from what the node already has.
  Duration For(Wait wait, Instant now) const {
    if (IsForgottenBy(now)) return kRequestTimeout;
    const Duration left = kRequestTimeout + tuning_.second_try - lost_[wait];
    return left < tuning_.least_wait ? 0s : std::min(kRequestTimeout, left);
  }

  void OnFailure(Wait wait, Instant began, Instant now) {
    if (now < began + tuning_.least_wait) return;
    // A wait that follows a failed one adds to it, however long it takes itself.
    if (IsForgottenBy(began)) Reset();
    // A pause of the node can stretch one wait, and says nothing about the next.
    lost_[wait] += std::min<Duration>(Elapsed(began, now), kRequestTimeout);
    lost_at_ = now;
  }

  // Whether any of the allowance has been used.
  bool worn() const { return lost_[kCatchUp] + lost_[kFetch] > 0s; }
  void Reset() { lost_ = {}; }

 private:
  bool IsForgottenBy(Instant time) const { return time >= lost_at_ + tuning_.forget_time; }

  const PatienceTuning& tuning_;
  std::array<Duration, 2> lost_{};
  Instant lost_at_ = kLongAgo;
};

}  // namespace varve
