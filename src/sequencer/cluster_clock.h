#pragma once

#include <vector>

#include "layers/view.h"
#include "sequencer/census.h"
#include "store/store.h"

namespace varve {

// The leader's source of timestamps (F7). It continues from the log on the monotonic clock, and
// follows wall time only slowly or by steps that it owns up to in ClusterTime::gained.
class ClusterClock {
 public:
  explicit ClusterClock(const View& view);

  ClusterTime Read() const;
  // Later than every timestamp given before, in this epoch or an earlier one.
  ClusterTime Next();

  // Makes up, before the epoch's first timestamp, for time in which the log stood still. A step
  // goes no further than two clocks have come.
  void Resume(const Store& store, const View& view, ClusterState& state);

  // Moves toward the time that most of these wall clocks agree on, by a step if they are far ahead
  // and `may_step`. Notes the dates at which it was wrong (F9). True if it changed `state`.
  bool Follow(std::vector<ClockLead> leads, bool may_step, ClusterState& state);

 private:
  void Adjust(Duration change);

  ClusterTime origin_;
  Instant origin_at_;
  Instant followed_at_;
  Timestamp last_;
  // When most wall clocks last showed that it was not behind.
  Timestamp in_time_ts_;
};

}  // namespace varve
