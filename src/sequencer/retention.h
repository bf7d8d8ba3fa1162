// The rules that move pins, cursors and horizons. They change the state that the leader has
// sequenced, so they take effect in log order (V5).
#pragma once

#include "layers/cluster_state.h"
#include "proposal/command.h"

namespace varve {

// The new pin's id is `now.ts`.
Status Apply(const AddPin& command, ClusterTime now, ClusterState& state);
Status Apply(const RenewPin& command, ClusterTime now, ClusterState& state);
Status Apply(const RemovePin& command, ClusterTime now, ClusterState& state);
Status Apply(const MoveCursor& command, ClusterTime now, ClusterState& state);

// Notes a new leader. A restored cluster's first one ends the history that it lacks.
void BeginReign(Reign reign, Timestamp now, ClusterState& state);

// Keeps time in which no leader wrote the log from counting against any pin or history. It reads no
// clock, or a pause could fall between its reading and the one by which things expire.
class StandstillWatch {
 public:
  explicit StandstillWatch(ClusterTime last_batch) : ran_until_(last_batch.steady()) {}

  // Call one of these before anything expires by `now`. True if the state has changed.
  bool DiscountUntil(ClusterTime now, ClusterState& state);
  bool OnBatchClosed(ClusterTime now, ClusterState& state);

 private:
  // The steady time of the last batch or standstill, and whether it was this leader's batch.
  Timestamp ran_until_;
  bool ran_a_batch_ = false;
};

// Drops expired pins, and moves the horizons as far as retention, pins and cursors allow.
void AdvanceHorizons(ClusterTime now, ClusterState& state);

}  // namespace varve
