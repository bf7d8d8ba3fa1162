#pragma once

#include <algorithm>
#include <mutex>

#include "base/async.h"

namespace varve {

// Spaces out the slices in which units come to a node when no reader waits for them. A whole unit
// would hold a link for milliseconds, with clients' packets queued behind it. Any executor may
// call.
class CopyPace {
 public:
  // About what the main job's flushes and compactions write.
  static constexpr uint64_t kBytesPerSecond = 24 * kMiB;

  // Ready when the caller may ask for that many bytes.
  Future<Unit> Turn(uint64_t bytes) {
    const Instant now = Now();
    const std::lock_guard lock(mutex_);
    const Instant start = std::max(now, free_at_);
    free_at_ = start + Duration(1s) * static_cast<int64_t>(bytes) / int64_t{kBytesPerSecond};
    return start > now ? SleepUntil(start) : Future<Unit>::Ready({});
  }

 private:
  std::mutex mutex_;
  Instant free_at_ = kLongAgo;
};

}  // namespace varve
