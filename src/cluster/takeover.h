#pragma once

#include <optional>

#include "base/task.h"
#include "layers/panel.h"
#include "store/store.h"

namespace varve {

// Closes the gate, outwaits the panel in the place of a dismissal (D5), and begins an epoch that
// any node may take over. Gives the panel that it has passed over, or nothing if the log ends with
// none. It first watches the log for a while, and fails with kInvalid if anyone is still writing
// it. If the operator says that the store is whole, it begins such an epoch even with no panel, and
// asks the latches for no proof.
Task<Result<std::optional<Panel>>> TakeOver(Store& store, ClusterId cluster,
                                            bool store_is_whole = false);

}  // namespace varve
