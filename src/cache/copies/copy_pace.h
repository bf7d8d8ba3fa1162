#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/async.h"

namespace varve {

// Spaces out the slices in which units come to a node when no reader waits for them. A whole unit
// would hold a link for milliseconds, with clients' packets queued behind it. Any executor may
// call.
class CopyPace {
 public:
  // About what the main job's flushes and compactions write.
  static constexpr uint64_t kUsualBytesPerSecond = 24 * kMiB;

  // The pace rises with a long backlog.
  void SetBacklog(uint64_t bytes) { backlog_bytes_ = bytes; }

  // Until a starting cluster has replayed the log, it has no leader and answers almost nothing.
  // Units that filled the store's link meanwhile would make that many times longer.
  void YieldToReplay() { yields_until_ = Now() + kYieldFor; }
  bool yielding() const { return Now() < yields_until_.load(); }

  // Ready when the caller may ask for that many bytes.
  Future<Unit> Turn(uint64_t bytes) {
    const uint64_t rate = yielding()
                              ? kYieldingBytesPerSecond
                              : std::max(kUsualBytesPerSecond, backlog_bytes_ / kBacklogSeconds);
    const Instant now = Now();
    const std::lock_guard lock(mutex_);
    const Instant start = std::max(now, free_at_);
    free_at_ = start + Duration(1s) * static_cast<int64_t>(bytes) / static_cast<int64_t>(rate);
    return start > now ? SleepUntil(start) : Future<Unit>::Ready({});
  }

 private:
  static constexpr uint64_t kBacklogSeconds = 5;
  static constexpr uint64_t kYieldingBytesPerSecond = 3 * kMiB;
  static constexpr Duration kYieldFor = 300ms;

  std::atomic<uint64_t> backlog_bytes_ = 0;
  std::atomic<Instant> yields_until_ = kLongAgo;
  std::mutex mutex_;
  Instant free_at_ = kLongAgo;
};

}  // namespace varve
