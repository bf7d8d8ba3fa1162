#pragma once

#include <algorithm>

#include "base/types.h"

namespace varve {

// Decides when a request is slow enough to send a second copy, the way that TCP times a resend.
class Hedging {
 public:
  Duration patience() const { return std::max<Duration>(mean_ + 4 * deviation_, 20ms); }

  void Record(Duration took) {
    deviation_ += (std::chrono::abs(took - mean_) - deviation_) / 4;
    mean_ += (took - mean_) / 8;
    credit_ = std::min(credit_ + 1, kMostCredit);
  }

  // False if copies would add more than a twentieth to the load, as when the whole store is slow.
  bool Spend() {
    if (credit_ < kRequestsPerCopy) return false;
    credit_ -= kRequestsPerCopy;
    return true;
  }

 private:
  static constexpr int kRequestsPerCopy = 20;
  static constexpr int kMostCredit = 10 * kRequestsPerCopy;

  Duration mean_ = 100ms;
  Duration deviation_ = 25ms;
  int credit_ = kMostCredit;
};

}  // namespace varve
