// When a leader yields, and to whom (F5).
#pragma once

#include "cluster/context/context.h"
#include "cluster/leading/downstream.h"

namespace varve {

// Waits until most nodes complain that they get no reply from this leader, or it hardly gets to
// run, and another node might do better.
Task<Successor> AwaitBetterLeader(NodeContext& node, const Downstream& downstream);

}  // namespace varve
