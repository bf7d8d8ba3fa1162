#pragma once

#include <algorithm>

#include "base/types.h"
#include "store/s3/quickest.h"

namespace varve {

// How many gets to have at the store at once. It follows the time to an answer's first byte, as
// LEDBAT does: a store that is distant but idle gets many, and one that has begun to queue gets
// few. So however many nodes are cold, the queue forms in them, and the log's requests pass it.
// A store that throttles narrows it further, as far as one request.
class Window {
 public:
  Window(size_t least, size_t most)
      : least_(static_cast<double>(least)),
        most_(static_cast<double>(most)),
        size_(std::min(2 * least_, most_)) {}

  size_t size() const { return static_cast<size_t>(std::min(size_, ceiling_)); }

  // `full` says whether the window was holding requests back.
  void Record(Instant now, Duration to_first_byte, bool full) {
    quickest_.Record(now, to_first_byte);
    ceiling_ += now > throttled_at_ + kThrottleMemory ? kGrowth : kThrottledShare;
    if (to_first_byte > kSpread * quickest_.time() + kAllowedQueue) {
      size_ = std::max(size_ - 0.5, least_);
    } else if (full) {
      size_ = std::min(size_ + kGrowth, most_);
    }
  }

  void RecordThrottled(Instant now) {
    throttled_at_ = now;
    ceiling_ = std::max(std::min(size_, ceiling_) - 1, 1.0);
  }

 private:
  // Most of an idle store's answers come within this multiple of its quickest.
  static constexpr int kSpread = 3;
  static constexpr Duration kAllowedQueue = 20ms;
  static constexpr double kGrowth = 0.25;  // For each answer.
  // The window settles where about this share of the requests is throttled.
  static constexpr double kThrottledShare = 0.05;
  static constexpr Duration kThrottleMemory = 1s;

  double least_;
  double most_;
  double size_;
  double ceiling_ = most_;
  Instant throttled_at_ = kLongAgo;
  Quickest quickest_;
};

}  // namespace varve
