#pragma once

#include <algorithm>
#include <mutex>

#include "base/types.h"

namespace varve {

// Spaces copies of units out while the blocks that readers ask of peers come late. Both cross the
// same network, and a reader is waiting only for the block. Any thread may call.
class CopyPace {
 public:
  void RecordBlock(Instant now, Duration wait) {
    const std::lock_guard lock(mutex_);
    quickest_ = std::min(quickest_, wait);
    recorded_at_ = now;
    // It settles where a third are late.
    const Duration step = wait > 2 * quickest_ + kAllowedQueue ? 1000us : -500us;
    gap_ = std::clamp<Duration>(gap_ + step, 0s, kLongestGap);
  }

  // When the caller may start one copy.
  Instant Reserve(Instant now) {
    const std::lock_guard lock(mutex_);
    if (now > recorded_at_ + kForgetAfter) gap_ = 0s;
    return last_start_ = std::max(now, last_start_ + gap_);
  }

 private:
  static constexpr Duration kAllowedQueue = 10ms;
  // Only copies make the blocks fewer, and only if they outrun a busy cluster's new tables.
  static constexpr Duration kLongestGap = 30ms;
  static constexpr Duration kForgetAfter = 1s;

  std::mutex mutex_;
  Duration quickest_ = Duration::max();
  Duration gap_{};
  Instant recorded_at_ = kLongAgo;
  Instant last_start_ = kLongAgo;
};

}  // namespace varve
