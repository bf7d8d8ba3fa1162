// The rules that move pins and horizons. They change the state that the leader has sequenced, so
// they take effect in log order (V5).
#pragma once

#include "layers/cluster_state.h"
#include "proposal/command.h"

namespace varve {

// The new pin's id is `now.ts`.
Status Apply(const AddPin& command, ClusterTime now, ClusterState& state);
Status Apply(const RenewPin& command, ClusterTime now, ClusterState& state);
Status Apply(const RemovePin& command, ClusterTime now, ClusterState& state);

// Notes a new leader. A restored cluster's first one ends the history that it lacks.
void BeginReign(Reign reign, Timestamp now, ClusterState& state);

// Keeps this steady time from counting against any pin or history. True if there is any.
bool Discount(std::optional<TimeSpan> standstill, ClusterState& state);

// Drops expired pins, and moves the horizons as far as retention and pins allow.
void AdvanceHorizons(ClusterTime now, ClusterState& state);

}  // namespace varve
