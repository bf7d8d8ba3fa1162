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

// Where a leader leaves an empty object, named after a record that it confirmed a moment ago (L9).
inline constexpr std::string_view kReachedPrefix = "reached/";
std::string ReachedName(ClusterId cluster, LogPosition position);
Task<Result<std::vector<LogPosition>>> ListReached(Store& store, ClusterId cluster, Lane lane);

}  // namespace varve
