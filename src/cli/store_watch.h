#pragma once

#include <functional>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// Keeps trying out the store under a running node. It ends only when the node must: with kInvalid
// if the store has become unsafe, and with kUnavailable if it keeps refusing the node's key, unless
// it has only become read-only.
// `tried_out` is false if the store had no room for its trial when the node started.
Task<Error> WatchStore(Store& store, bool tried_out, std::function<bool()> leading);

}  // namespace varve
