#pragma once

#include <algorithm>
#include <utility>

#include "flow/store_tuning.h"

namespace varve {

// How many requests to have at the store at once. It follows the time to an answer's first byte,
// as LEDBAT does: a store that is distant but idle gets many, and one that has begun to queue gets
// few. So when many nodes read at once, their gets wait in the nodes, and do not delay the log's
// requests at the store. A store that throttles narrows it further, as far as one request, unless
// that proves to be no help.
class Window {
 public:
  Window(size_t least, size_t most, const StoreTuning& tuning)
      : tuning_(tuning),
        least_(static_cast<double>(least)),
        most_(static_cast<double>(most)),
        size_(std::min(2 * least_, most_)) {}

  size_t size() const { return static_cast<size_t>(std::min(size_, ceiling_)); }
  // The same, less `taken` places, as far as the least allows.
  size_t SizeWithout(size_t taken) const {
    const size_t least = std::min(size(), static_cast<size_t>(least_));
    return size() - std::min(taken, size() - least);
  }

  // `full` says whether the window was holding requests back.
  void Record(Instant now, Duration to_first_byte, bool full) {
    ceiling_ += tuning_.window_growth;
    Learn(now, to_first_byte);
    if (to_first_byte > allowed_) {
      size_ = std::max(size_ - tuning_.window_shrink, least_);
    } else if (full) {
      size_ = std::min(size_ + tuning_.window_growth, most_);
    }
  }

  void RecordThrottled(Instant now) {
    if (now > std::exchange(throttled_at_, now) + tuning_.throttle_memory) {
      throttled_since_ = now;
      throttle_cost_ = tuning_.throttle_cost;
    } else if (size() == 1 && now > throttled_since_ + tuning_.slower_for_good) {
      throttle_cost_ =
          std::max(throttle_cost_ * tuning_.throttle_discount, tuning_.least_throttle_cost);
    }
    ceiling_ = std::max(std::min(size_, ceiling_) - throttle_cost_, 1.0);
  }

 private:
  static constexpr int kAnswersInMean = 16;

  // It goes by the least mean, since S3's quickest answers take a fraction of its usual time.
  void Learn(Instant now, Duration to_first_byte) {
    answers_ = std::min(answers_ + 1, kAnswersInMean);
    mean_ += (to_first_byte - mean_) / answers_;
    if (answers_ == kAnswersInMean) {
      allowed_ = std::min(allowed_, tuning_.first_byte_tolerance.Over(mean_));
    }
    if (size_ >= least_ + 1) open_at_ = now;
    // So few requests do not cause the delay: the store has become slower.
    if (now > open_at_ + tuning_.slower_for_good) allowed_ = std::max(allowed_, mean_ * 5 / 4);
  }

  const StoreTuning& tuning_;
  double least_;
  double most_;
  double size_;
  double ceiling_ = most_;  // What throttling allows.
  double throttle_cost_ = tuning_.throttle_cost;
  Instant throttled_since_ = kLongAgo;
  Instant throttled_at_ = kLongAgo;
  Instant open_at_ = kLongAgo;  // When it was last wider than the least.
  int answers_ = 0;
  Duration mean_{};
  Duration allowed_ = Duration::max();  // A first byte that takes longer has met a queue.
};

}  // namespace varve
