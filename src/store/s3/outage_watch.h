#pragma once

#include <atomic>

#include "base/types.h"
#include "store/s3/answer.h"

namespace varve {

// Tells a store that is down from one that fails a request now and then, or asks for fewer. All of
// a store's channels share one. Any thread may call.
class OutageWatch {
 public:
  // Call as each attempt ends.
  void Note(const S3Answer& answer, Instant now) {
    if (answer.passing()) ++setbacks_;
    // Without its body, a 503 does not say whether the store is down or throttles.
    if (answer.throttled() && answer.code.empty()) return;
    if (answer.passing() && !answer.asks_to_slow_down()) {
      Instant none = kNever;
      first_failure_.compare_exchange_strong(none, now);
      last_failure_ = now;
    } else if (first_failure_.load() != kNever) {
      first_failure_ = kNever;
    }
  }
  // Call when a request is given up, for a failure that may pass.
  void NoteLapse() { ++lapses_; }

  // As Store's.
  bool outage() const { return last_failure_.load() - kLeastOutage >= first_failure_.load(); }
  uint64_t lapses() const { return lapses_; }
  uint64_t setbacks() const { return setbacks_; }

 private:
  // No server restarts in less.
  static constexpr Duration kLeastOutage = 250ms;
  static constexpr Instant kNever = Instant::max();

  // Of the failures since the store last answered.
  std::atomic<Instant> first_failure_ = kNever;
  std::atomic<Instant> last_failure_ = kLongAgo;
  std::atomic<uint64_t> lapses_ = 0;
  std::atomic<uint64_t> setbacks_ = 0;
};

}  // namespace varve
