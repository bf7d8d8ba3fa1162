#pragma once

#include "layers/cluster_state.h"
#include "layers/index/entry.h"
#include "layers/space.h"
#include "table/table_info.h"

namespace varve {

// How long a space keeps its rows.
struct SpaceRule {
  enum class Retention : uint8_t {
    // Every version above the horizon, and each key's value at the horizon (C1).
    kVersions,
    // Each row until the horizon has passed both it and the deadline in its payload (W6).
    kUntilDeadline,
    // Each key's newest row, until the horizon has passed the time in the key.
    kUntilDue,
  };

  Retention retention;
  Timestamp ClusterState::* horizon;
};

inline constexpr BySpace<SpaceRule> kSpaceRules =
    ForEachSpace(SpaceRule{SpaceRule::Retention::kVersions, &ClusterState::horizon},
                 SpaceRule{SpaceRule::Retention::kUntilDeadline, &ClusterState::token_horizon},
                 SpaceRule{SpaceRule::Retention::kUntilDue, &ClusterState::timer_horizon},
                 SpaceRule{SpaceRule::Retention::kVersions, &ClusterState::horizon});

inline Timestamp HorizonOf(Space space, const ClusterState& state) {
  return state.*kSpaceRules[space].horizon;
}

constexpr bool KeepsVersions(Space space) {
  return kSpaceRules[space].retention == SpaceRule::Retention::kVersions;
}

// Whether the table can be dropped whole, without being read.
inline bool HasExpired(const TableInfo& table, Space space, const ClusterState& state) {
  // A table holds the entries of one index.
  if (space == Space::kEntries) {
    return FindIndex(state.indexes, IndexOfEntry(table.first_key)) == nullptr;
  }
  const Timestamp horizon = HorizonOf(space, state);
  return !KeepsVersions(space) && table.newest_ts <= horizon && table.latest_deadline <= horizon;
}

}  // namespace varve
