#pragma once

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// Deletes the records at or below `floor`, up to the caller's own epoch, but no fence that ends an
// epoch (L3). The floor must be in a root, and at most a slot that the caller confirmed or applied.
Task<Status> CollectLog(Store& store, ClusterId cluster, Epoch own, Slot floor);

}  // namespace varve
