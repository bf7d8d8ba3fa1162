#pragma once

#include <functional>
#include <optional>

#include "base/task.h"
#include "custody/owned_store.h"
#include "log/record.h"

namespace varve {

// Gives the last batch that this node has confirmed, or nothing unless it leads.
using LastLed = std::function<std::optional<LogPosition>()>;

// While the node leads, lists its log since the newest root's cut, again and again. No other node
// could read past a gap there (O4). The leader still has the rows, so it first asks for a
// checkpoint, which covers the gap. If none does so in time, `store` refuses to go on without the
// record.
Task<> WalkLog(OwnedStore& store, ClusterId cluster, LastLed last_led,
               std::function<void()> ask_for_checkpoint);

}  // namespace varve
