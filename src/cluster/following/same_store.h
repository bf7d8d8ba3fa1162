#pragma once

#include <functional>
#include <string>

#include "base/task.h"
#include "cluster/context/context.h"

namespace varve {

// Whether the leader at `address` writes to this node's store, and not to a copy of it or to its
// original, which have the same id and secret (O5). The leader writes a new record, and this node
// looks for it. It tries until it can tell, and calls `on_reply` when the leader has answered, or
// has helped to open the first link.
Task<bool> LeaderUsesSameStore(NodeContext& node, std::string address,
                               std::function<void()> on_reply);

}  // namespace varve
