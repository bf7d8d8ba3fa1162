// Making a cluster in a store, and finding the one that a store holds.
#pragma once

#include <string>

#include "base/task.h"
#include "layers/manifest.h"
#include "store/store.h"

namespace varve {

struct Identity {
  ClusterId id;
  // Peers prove to each other that they know this.
  std::string secret;
};

// Claims an empty store for a new cluster. Fails with kInvalid if the store holds a cluster, or
// anything else. The store is not usable until it has its first root.
Task<Status> ClaimStore(Store& store, Identity identity);

// Writes checkpoint 0 and then the first root. `tree` is empty, except in a restore, and holds no
// row or ticket later than `ts`. Reads below `horizon` are refused.
Task<Status> WriteFirstRoot(Store& store, ClusterId cluster, Settings settings, Timestamp ts,
                            Timestamp horizon, Tree tree);

// Both steps, for a cluster with no rows.
Task<Status> InitCluster(Store& store, Identity identity, Settings settings);

// Fails with kNotFound if the store is empty, and kInvalid if it holds something else.
Task<Result<Identity>> LoadIdentity(Store& store);

}  // namespace varve
