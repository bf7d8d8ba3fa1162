#pragma once

#include <algorithm>

#include "base/types.h"

namespace varve {

struct HedgeTuning {
  // What a request is taken to need until some have been timed.
  Duration first_guess = 100ms;
  // No hedge goes sooner than this, however quick the answers are.
  Duration least_patience = 20ms;
  // Each hedge that is of no use is paid for by this many answers, which bounds the load that they
  // add to a store that is slow for every request.
  int answers_per_hedge = 20;
  // How many unused hedges may be saved up.
  int most_saved = 10;
  // How many more are kept for requests that have waited twice their patience.
  int reserved = 10;
};

// Decides when a request is slow enough to hedge, which is to send another copy and take the first
// answer. A copy is due once its patience is over, and again each time that its wait has grown by
// half. It learns the usual time as TCP does for a resend (RFC 6298). Not thread-safe.
class HedgeTimer {
 public:
  explicit HedgeTimer(HedgeTuning tuning = {}) : tuning_(tuning) {}

  // How long to wait for the first copy.
  Duration patience() const { return std::max(mean_ + 4 * deviation_, tuning_.least_patience); }

  // When the next copy is due, for a request that has waited this many times its patience.
  static int64_t NextDue(int64_t patiences) {
    return patiences + std::max<int64_t>(patiences / 2, 1);
  }

  // `took` is the time of the copy that was answered, from its own start. If that was a hedge,
  // `hedges` is how many the request has paid for. One that is answered in the usual time shows
  // that the store is well and the request was unlucky, so they all cost nothing.
  void Record(Duration took, int hedges = 0) {
    const int refund = took <= patience() ? hedges * tuning_.answers_per_hedge : 0;
    // One stall must not keep the next from being hedged.
    took = std::min(took, 2 * patience());
    deviation_ += (std::chrono::abs(took - mean_) - deviation_) / 4;
    mean_ += (took - mean_) / 8;
    credit_ = std::min(credit_ + 1 + refund, most_credit());
  }

  // Pays for one hedge, of a request that has waited this many times its patience. False if there
  // have been too many, as when every request is slow.
  bool Spend(int64_t patiences = 1) {
    const int kept = patiences < kLongOverdue ? tuning_.reserved : 0;
    if (credit_ < (kept + 1) * tuning_.answers_per_hedge) return false;
    credit_ -= tuning_.answers_per_hedge;
    return true;
  }

 private:
  static constexpr int64_t kLongOverdue = 2;

  int most_credit() const {
    return (tuning_.most_saved + tuning_.reserved) * tuning_.answers_per_hedge;
  }

  HedgeTuning tuning_;
  Duration mean_ = tuning_.first_guess;
  Duration deviation_ = tuning_.first_guess / 4;
  int credit_ = most_credit();  // In answers.
};

}  // namespace varve
