#pragma once

#include <algorithm>

#include "flow/store_tuning.h"

namespace varve {

// How many requests to have at the store at once. It follows the time to an answer's first byte,
// as LEDBAT does: a store that is distant but idle gets many, and one that has begun to queue gets
// few. So when many nodes read at once, their gets wait in the nodes, and do not delay the log's
// requests at the store. A store that throttles narrows it further, as far as one request.
class Window {
 public:
  Window(size_t least, size_t most, const StoreTuning& tuning)
      : tuning_(tuning),
        least_(static_cast<double>(least)),
        most_(static_cast<double>(most)),
        size_(std::min(2 * least_, most_)) {}

  size_t size() const { return static_cast<size_t>(std::min(size_, ceiling_)); }

  // `full` says whether the window was holding requests back.
  void Record(Instant now, Duration to_first_byte, bool full) {
    gauge_.Record(now, to_first_byte);
    ceiling_ += now > throttled_at_ + tuning_.throttle_memory ? tuning_.window_growth
                                                              : tuning_.throttled_share;
    if (gauge_.Queued(to_first_byte, tuning_.first_byte_tolerance) > 0s) {
      size_ = std::max(size_ - tuning_.window_shrink, least_);
    } else if (full) {
      size_ = std::min(size_ + tuning_.window_growth, most_);
    }
  }

  void RecordThrottled(Instant now) {
    throttled_at_ = now;
    ceiling_ = std::max(std::min(size_, ceiling_) - 1, 1.0);
  }

 private:
  const StoreTuning& tuning_;
  double least_;
  double most_;
  double size_;
  double ceiling_ = most_;  // What throttling allows.
  Instant throttled_at_ = kLongAgo;
  QueueGauge gauge_{tuning_.memory};
};

}  // namespace varve
