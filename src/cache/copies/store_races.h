#pragma once

#include <algorithm>
#include <mutex>

#include "flow/copy_tuning.h"

namespace varve {

// Limits the readers that ask the store as well as a slow home. If the store is busy, or homes are
// late only because this node is, more gets would make everything later. So the limit is small, and
// grows only for as long as the store answers quickly, and nearly always first. Any executor may
// call.
class StoreRaces {
 public:
  explicit StoreRaces(const CopyTuning& tuning) : tuning_(tuning) {}

  // If it gives true, call End.
  bool TryBegin() {
    const std::lock_guard lock(mutex_);
    if (running_ >= tuning_.fills_at_once + extra_) return false;
    ++running_;
    return true;
  }

  // `won` is false if the get failed, or the home was quicker.
  void End(bool won, Duration took) {
    const std::lock_guard lock(mutex_);
    if (took > tuning_.head_start) {
      extra_ = 0;
    } else if (!won) {
      extra_ -= std::min(extra_, kCostOfLoss);
    } else if (2 * running_ > extra_) {
      ++extra_;
    }
    --running_;
  }

 private:
  static constexpr size_t kCostOfLoss = 4;

  const CopyTuning& tuning_;
  std::mutex mutex_;
  size_t running_ = 0;
  size_t extra_ = 0;
};

}  // namespace varve
