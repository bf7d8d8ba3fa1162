#pragma once

#include "cluster/context/context.h"

namespace varve {

// Writes the parts of compactions that leaders order at PeerService::kMerge. That needs no View,
// and changes nothing until a leader commits it, so it does not ask who leads or who owns the
// range. Run it on the protocol executor.
Task<> ServeAsOwner(const NodeShared& node);

}  // namespace varve
