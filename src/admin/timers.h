#pragma once

#include <memory>

#include "base/task.h"
#include "layers/checkpoint.h"

namespace varve {

// Gives a tree of rows, none later than `ts`, the timers by which a leader deletes those that
// expire (E2). It reads only the tables that have such rows, and holds about `chunk_bytes` of
// timers in memory at a time.
Task<Result<std::shared_ptr<const Checkpoint>>> WithTimers(std::shared_ptr<const Checkpoint> rows,
                                                           Timestamp ts,
                                                           size_t chunk_bytes = 64 * kMiB);

}  // namespace varve
