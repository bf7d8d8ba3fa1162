#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/async.h"
#include "flow/copy_tuning.h"
#include "flow/rate_limit.h"

namespace varve {

// Spaces out the slices in which units come to a node when no reader waits for them. A whole unit
// would hold a link for milliseconds, with clients' packets queued behind it. Any executor may
// call.
class CopyPace {
 public:
  explicit CopyPace(const CopyTuning& tuning) : tuning_(tuning) {}

  // The pace rises with a long backlog.
  void SetBacklog(uint64_t bytes) { backlog_bytes_ = bytes; }

  // Slows the pace for a moment. A starting cluster has no leader until it has replayed the log,
  // and that takes many times longer if units fill the link to the store.
  void YieldToReplay() { yields_until_ = Now() + tuning_.replay_yield; }
  bool yielding() const { return Now() < yields_until_.load(); }

  // Ready when the caller may ask for that many bytes.
  Future<Done> Turn(uint64_t bytes) {
    const Instant now = Now();
    const std::lock_guard lock(mutex_);
    const Instant start = limit_.Reserve(now, bytes, static_cast<double>(BytesPerSecond()));
    return start > now ? SleepUntil(start) : Future<Done>::Ready({});
  }

 private:
  uint64_t BytesPerSecond() const {
    if (yielding()) return tuning_.replay_bytes_per_second;
    const double needed = static_cast<double>(backlog_bytes_) / (tuning_.backlog_time / 1.0s);
    return std::max(tuning_.bytes_per_second, static_cast<uint64_t>(needed));
  }

  const CopyTuning& tuning_;
  std::atomic<uint64_t> backlog_bytes_ = 0;
  std::atomic<Instant> yields_until_ = kLongAgo;
  std::mutex mutex_;
  RateLimit limit_;
};

}  // namespace varve
