// When a leader yields to complaints, and to whom (F5).
#pragma once

#include "cluster/context/context.h"
#include "cluster/leading/downstream.h"

namespace varve {

// Reads the complaints of this node's epoch until most nodes get no reply from it, and another
// might do better.
Task<Successor> AwaitBetterLeader(NodeContext& node, const Downstream& downstream);

}  // namespace varve
