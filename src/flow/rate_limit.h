#pragma once

#include <algorithm>

#include "base/types.h"

namespace varve {

// Gives out turns to move bytes, one after another, so that together they keep to a rate. Time
// that goes unused is not saved up for a burst. Not thread-safe.
class RateLimit {
 public:
  // A caller that comes up to `slack` late, as after a coarse timer, still makes up the time.
  explicit RateLimit(Duration slack = 0s) : slack_(slack) {}

  // Takes the next turn, and says when it begins, which may be in the past. The rate must be
  // positive, may be infinite, and may differ from turn to turn.
  Instant Reserve(Instant now, uint64_t bytes, double bytes_per_second) {
    const Instant turn = std::max(free_at_, now - slack_);
    const double length = static_cast<double>(bytes * (1s / Duration(1))) / bytes_per_second;
    free_at_ = turn + Duration(static_cast<int64_t>(length));
    return turn;
  }

 private:
  Duration slack_;
  Instant free_at_ = kLongAgo;
};

}  // namespace varve
