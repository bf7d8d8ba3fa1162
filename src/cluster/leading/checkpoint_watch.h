#pragma once

#include "base/task.h"
#include "cluster/context/context.h"

namespace varve {

// Logs when this node's pickups or checkpoints are stuck, whatever the cause, and makes a leader
// that cannot checkpoint hand over. Runs on the protocol thread, through every role.
//
// A leader cannot tell whether the cause is its own, so it lets another node try. That node waits
// many times as long as checkpoints had already been stuck, so that leadership does not circle when
// the cause is common to all.
Task<> WatchCheckpoints(NodeContext& node);

}  // namespace varve
