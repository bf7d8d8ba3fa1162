// The jobs of a client's PURGE (C5). Unlike the purges that compaction chooses, which free room,
// they leave no dead row in their range.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compaction/jobs.h"
#include "compaction/slice_plan.h"
#include "layers/key_span.h"

namespace varve {

// The first write in `keys` that made an older version dead after the checkpoint's horizon, and no
// later than `until`. It reads the whole range unless it finds one.
Task<Result<std::optional<Timestamp>>> FindLaterDeath(CheckpointPtr checkpoint, KeySpan keys,
                                                      Timestamp until);

// The first of the keys that are `left`, up to where their tables come to a step. It takes those
// keys away from that, and unsets it after the last. Unset if they have no table.
std::optional<Slice> TakeSlice(std::span<const Run> runs, uint64_t step_bytes,
                               std::optional<KeySpan>& left);

// One step, which takes such a slice and drops its dead rows. `left` must outlive the task.
Task<Result<TreeEdit>> EraseSome(Job job, std::optional<KeySpan>& left);

// A blob does not say whose its dead values were. So these are all that may have one that was
// written by `horizon`, of those whose tickets are no later than `last_ticket`. It reads
// every table that points to a blob.
Task<Result<std::vector<ObjectId>>> BlobsWithDeadValues(CheckpointPtr checkpoint, Timestamp horizon,
                                                        Timestamp last_ticket);

// Has compaction drain as many of these blobs, from the first on, as make one pass.
Task<Result<TreeEdit>> BeginDraining(Job job, std::vector<ObjectId> blobs);

}  // namespace varve
