#pragma once

#include <functional>

#include "base/task.h"
#include "store/open_store.h"

namespace varve {

// TryOutStore for a store that holds a cluster. While MinIO's drive comes and goes, racing creates
// can each win on a different disk. If there is a sign of that, it fails with kNotFound.
Task<Status> TryOutClusterStore(Store& store, TrialOptions trial = {});

// Keeps trying out the store under a running node, and has it heal. It ends only when the node
// must: with kInvalid if the store has become unsafe, and with kUnavailable if it keeps refusing
// the node's key and `key_renewed` says that a restart would bring another.
// `tried_out` is false if the store had no room for its trial when the node started.
Task<Error> WatchStore(Store& store, bool tried_out, std::function<bool()> leading,
                       std::function<bool()> key_renewed);

}  // namespace varve
