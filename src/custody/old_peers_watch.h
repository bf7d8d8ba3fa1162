#pragma once

#include <functional>

#include "base/old_peers.h"
#include "base/task.h"
#include "store/store.h"

namespace varve {

// Once this empty object is in a store that 0.3.0 made, every peer must prove the password.
inline constexpr std::string_view kPeersMarkName = "peers-need-password";

// Welcomes old peers unless the store has the mark. Await it before any link is made.
Task<> LookForPeersMark(Store& store, OldPeers& old_peers);

// Ends their welcome once the mark is there. It makes the mark itself after leading for an hour in
// which it has heard from none.
Task<> WatchOldPeers(Store& store, OldPeers& old_peers, std::function<bool()> leading);

}  // namespace varve
