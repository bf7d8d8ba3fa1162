// The jobs of a client's PURGE (C5). Unlike the purges that compaction chooses, which free room,
// they leave no dead row in their range.
#pragma once

#include <optional>
#include <vector>

#include "compaction/jobs.h"
#include "layers/key_span.h"

namespace varve {

// The first write in `keys` that made an older version dead after the checkpoint's horizon, and no
// later than `until`. It reads the whole range unless it finds one.
Task<Result<std::optional<Timestamp>>> FindLaterDeath(CheckpointPtr checkpoint, KeySpan keys,
                                                      Timestamp until);

// One step, which drops the dead rows among the first of the keys that are `left`. It takes those
// keys away from that, and unsets it after the last. `left` must outlive the task.
Task<Result<TreeEdit>> EraseSome(Job job, std::optional<KeySpan>& left);

// A blob does not say whose its dead values were. So these are all that may have one that was
// written by `horizon`, of those whose tickets are no later than `last_ticket`. It reads
// every table that points to a blob.
Task<Result<std::vector<ObjectId>>> BlobsWithDeadValues(CheckpointPtr checkpoint, Timestamp horizon,
                                                        Timestamp last_ticket);

// Has compaction drain as many of these blobs, from the first on, as make one pass.
Task<Result<TreeEdit>> BeginDraining(Job job, std::vector<ObjectId> blobs);

}  // namespace varve
