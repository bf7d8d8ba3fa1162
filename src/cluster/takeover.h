#pragma once

#include <optional>

#include "base/task.h"
#include "layers/cluster_state.h"
#include "layers/panel.h"
#include "store/place.h"
#include "store/store.h"

namespace varve {

// What the operator says, and nothing can check.
struct Assurances {
  // The store shows all that it has. The epoch is then begun even with no panel, and the latches
  // are asked for no proof.
  bool store_is_whole = false;
  // The store was copied, and the original is given up. The epoch is then begun even with no panel.
  bool store_has_moved = false;
  // Every node is stopped, and none acknowledged a write after this timestamp. The epoch is then
  // begun even with no panel, and after any release, but only if the log reaches that far.
  std::optional<Timestamp> stopped_through;
  // A durable panel's tail may be given up, as far as the nodes have not left it in the store.
  bool accepts_loss = false;
};

// The panel that a takeover has passed over.
struct PassedOver : Panel {
  // The timestamps whose writes may be lost, and which are refused from now on (H9).
  std::optional<TimeSpan> lost;
};

// Closes the gate, outwaits the panel in the place of a dismissal (D5), and begins an epoch that
// any node may take over. Gives the panel that it has passed over, or nothing if the log ends with
// none. It first watches the log for a while, and fails with kInvalid if anyone is still writing
// it. So it does if `site` shows the store to be a copy, unless it is said to have
// moved, and if a durable panel's tail would be lost, unless that is accepted.
Task<Result<std::optional<PassedOver>>> TakeOver(Store& store, ClusterId cluster,
                                                 Assurances given = {},
                                                 std::optional<Site> site = {});

}  // namespace varve
