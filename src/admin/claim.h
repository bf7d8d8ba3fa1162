// A cluster and a backup store have their ids under different names, so create-if-absent alone
// would let one of each be made in the same empty store.
#pragma once

#include "base/task.h"
#include "catalog/identity.h"
#include "store/store.h"

namespace varve {

enum class Purpose : uint8_t { kCluster, kBackups };

// Runs `claim` while no store of the other purpose can be made here. `claim` must check that the
// store is empty, failing with kInvalid if it is not, and then write `id`. Commands that have the
// same id do not hold each other up.
Task<Status> ClaimFor(Purpose purpose, ClusterId id, Store& store, Task<Status> claim);

// The id for a new backup store. It is that of a backup which has begun to make the store, if any
// has, since that one may be dead. If it is only slow, it writes the same bytes.
Task<Result<ClusterId>> ChooseBackupId(Store& store);

}  // namespace varve
