// A cluster and a backup store have their ids under different names, so create-if-absent alone
// would let one of each be made in the same empty store.
#pragma once

#include "base/task.h"
#include "store/store.h"

namespace varve {

enum class Purpose : uint8_t { kCluster, kBackups };

// Runs `claim` while no store of the other purpose can be made here. `claim` must check that the
// store is empty, failing with kInvalid if it is not, and then write its id.
Task<Status> ClaimFor(Purpose purpose, Store& store, Task<Status> claim);

}  // namespace varve
