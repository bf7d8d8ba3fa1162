// Questions about the log that need no replay.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// The records in one epoch's directory, in order. There is at least one.
using EpochRecords = std::vector<LogPosition>;

// The records whose names sort after `after`, by epoch and in order.
Task<Result<std::vector<EpochRecords>>> ListLog(Store& store, std::string after, Lane lane);

// The last of the records that is sound. Unset if the last few are damaged, or are another
// cluster's, left by a node that outlived its store.
Task<Result<std::optional<Record>>> LastSoundRecord(Store& store, ClusterId cluster,
                                                    const EpochRecords& records);

}  // namespace varve
