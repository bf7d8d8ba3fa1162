#pragma once

#include "base/types.h"

namespace varve {

// Tells a long job on a serving thread when to let the others run: after a fifth of a millisecond
// or so. It counts work and not time, so that the simulator sees the job yield too.
class TurnMeter {
 public:
  // Counts one row or key. True if that ends the turn.
  bool Spend(size_t bytes) {
    spent_ += kBytesPerRow + bytes;
    if (spent_ < kBytesPerTurn) return false;
    spent_ = 0;
    return true;
  }

 private:
  static constexpr size_t kBytesPerRow = 128;
  static constexpr size_t kBytesPerTurn = 256 * kKiB;

  size_t spent_ = 0;
};

}  // namespace varve
