#pragma once

#include <algorithm>

#include "cluster/messages/messages.h"
#include "log/lease.h"

namespace varve {

// What a follower knows of the leader's monotonic clock.
class LeaderClock {
 public:
  // The leader's clock said `time` at some moment after this node's said `asked_at`.
  void Learn(LeaderTime time, Instant asked_at) {
    // A probe that was slow to arrive can tell less than the one before it.
    known_at_ = std::max(asked_at, NoLaterThan(time));
    known_ = time;
    asked_at_ = asked_at;
  }
  Instant asked_at() const { return asked_at_; }

  // Until this node's clock says the result, the leader's has not reached `time`.
  Instant NoLaterThan(LeaderTime time) const {
    // Both readings were rounded down.
    const Duration ahead = time.since_start - known_.since_start - 2us;
    if (time.epoch != known_.epoch || ahead <= 0s || known_at_ == kLongAgo) return kLongAgo;
    return known_at_ + ahead - ahead / kDriftDivisor;
  }

 private:
  LeaderTime known_;
  Instant known_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
};

}  // namespace varve
