#pragma once

#include "base/task.h"
#include "log/collect.h"

namespace varve::format2 {

// As CollectLog, for a store that may hold an old log too. There it spares for good what stops a
// paused old node: the bids, the stopper, the fence that ended each epoch, and their twins.
//
// A root of format 3 must allow the deletes, since nothing else stops an old candidate whose fence
// lands in a collected slot.
Task<Status> CollectLogs(Store& store, ClusterId cluster, Epoch own, Slot last, LogMark& mark);

}  // namespace varve::format2
