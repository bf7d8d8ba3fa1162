#pragma once

#include "layers/cluster_state.h"
#include "log/tail.h"
#include "table/storage.h"

namespace varve {

// Whether the last leader to log its store's place had it elsewhere than `own`, and no takeover
// has followed (O5).
inline bool MayBeACopy(const Storage& own, const ClusterState& state, const Tail& tail) {
  const std::optional<Residence>& last = state.residence;
  if (!last || tail.last_takeover > last->epoch) return false;
  return (own.place && own.place->IsApartFrom(last->place)) ||
         (own.host && state.host && own.host->IsApartFrom(*state.host));
}

}  // namespace varve
