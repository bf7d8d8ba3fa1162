// A second look at records that were read a while ago. A store with a failing drive can let a
// create replace one, and a power cut can take one that it showed before it had synced.
#pragma once

#include <vector>

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// The index of the first of `records` whose slot is now empty or holds something else, or their
// count if there is none. A damaged object shows neither, and a twin outranks its slot (L12).
Task<Result<size_t>> FirstReplaced(Store& store, ClusterId cluster, std::vector<Record> records);

// Takes fences of which each ends the epoch that the one before began. Fails with kCorrupt if one
// has been replaced, or another leader has gone on from its slot (L10).
Task<Status> CheckFences(Store& store, ClusterId cluster, std::vector<Record> fences);

}  // namespace varve
