#pragma once

#include <mutex>

#include "flow/copy_tuning.h"

namespace varve {

// Limits the readers of a warming node that ask the store as well as a slow home. The store may be
// busy with every node's fills, and then more gets would only slow it. So the limit is small, and
// grows only for as long as the store answers quickly. Any executor may call.
class ColdRaces {
 public:
  explicit ColdRaces(const CopyTuning& tuning) : tuning_(tuning) {}

  // If it gives true, call End.
  bool TryBegin() {
    const std::lock_guard lock(mutex_);
    if (running_ >= tuning_.fills_at_once + extra_) return false;
    ++running_;
    return true;
  }

  // `answered` is false if the get failed, or the home was quicker.
  void End(bool answered, Duration took) {
    const std::lock_guard lock(mutex_);
    if (took > tuning_.head_start) {
      extra_ = 0;
    } else if (answered && 2 * running_ > extra_) {
      ++extra_;
    }
    --running_;
  }

 private:
  const CopyTuning& tuning_;
  std::mutex mutex_;
  size_t running_ = 0;
  size_t extra_ = 0;
};

}  // namespace varve
