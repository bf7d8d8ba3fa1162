#pragma once

#include "layers/cluster_state.h"
#include "log/tail.h"
#include "table/storage.h"

namespace varve {

// Where the store was for the last to record that: its maker, a leader or a takeover.
inline std::optional<Site> LastSite(const ClusterState& state, const Tail& tail) {
  const std::optional<Residence>& last = state.residence;
  if (!last || tail.last_takeover > last->epoch) return tail.takeover_site;
  return Site{last->place, state.host, state.folder};
}

// Whether that was elsewhere than `own` (O5).
inline bool MayBeACopy(const Storage& own, const ClusterState& state, const Tail& tail) {
  const std::optional<Site> last = LastSite(state, tail);
  return last && own.site && own.site->IsApartFrom(*last);
}

}  // namespace varve
