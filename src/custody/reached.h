// An empty object whose name says how far the log was confirmed, a moment ago. It shows the loss of
// the last records to a node that has no note of its own (L9). A store with latches has marks
// instead.
#pragma once

#include "base/task.h"
#include "custody/log_walk.h"
#include "store/store.h"

namespace varve {

// While the node leads, replaces that object once a second.
Task<> KeepReached(Store& store, ClusterId cluster, LastLed last_led);

// Fails with kCorrupt if the store has lost a record that such an object names.
Task<Status> CheckReached(Store& store, ClusterId cluster);

}  // namespace varve
