#pragma once

#include "cluster/context/context.h"

namespace varve {

// For a node that has just loaded its first checkpoint. Whether an earlier release wrote the log
// that follows, which the tailer cannot read.
Task<Result<bool>> FacesOldLog(NodeContext& node);

// Closes that log and applies it. False if the node must first load a later root. Fails with
// kCorrupt, or with kInvalid if only `varve upgrade` may close it. Otherwise it takes as long as it
// must.
Task<Result<bool>> ApplyOldLog(NodeContext& node);

}  // namespace varve
