// Takes a store from format 1 or 2 to format 3. Only its log needs that: old roots and manifests
// are read as they are, until later ones replace them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/task.h"
#include "catalog/roots.h"
#include "log/record.h"
#include "migration/old_log.h"

namespace varve::format2 {

// Only a miss shows where an old log ends. This fails with kInvalid if that may not be believed.
using CheckEnd = std::function<Status(const OldLog&)>;

// Closes the old log that begins at `first`, just after a root's cut, and gives all its records in
// today's format. They are confirmed, and the last lets any node take over. Gives nothing if a root
// has a later cut, from which the caller must start again.
//
// It waits for as long as an old leader writes or the store fails, and says why in the node's log.
// It fails only with kCorrupt, or as `check_end` does. It may be cancelled or killed at any point.
Task<Result<std::optional<std::vector<varve::Record>>>> Migrate(Store& store, ClusterId cluster,
                                                                Roots& roots, LogPosition first,
                                                                std::function<Task<>()> make_room,
                                                                CheckEnd check_end);

}  // namespace varve::format2
