#pragma once

#include <vector>

#include "layers/view.h"

namespace varve {

// The leader's source of timestamps (F7). It continues from the log on the monotonic clock, and
// follows wall time only slowly or by steps that it owns up to in ClusterTime::gained.
class ClusterClock {
 public:
  explicit ClusterClock(const View& view);

  ClusterTime Read() const;
  // Later than every timestamp given before, in this epoch or an earlier one.
  ClusterTime Next();

  // Moves toward the time that most of these wall clocks agree on, by a step if they are far ahead
  // and `may_step`. True if it stepped.
  bool Follow(std::vector<Timestamp> wall_times, bool may_step);
  // True if the clock was behind.
  bool StepTo(Timestamp wall_time);

 private:
  void Adjust(Duration change);

  ClusterTime origin_;
  Instant origin_at_;
  Instant followed_at_;
  Timestamp last_;
};

}  // namespace varve
