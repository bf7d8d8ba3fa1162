#include "net/peer_versions.h"

namespace varve {

// Versions 1 to 5, of the releases before 0.3.0, had no way to agree on one.
PeerVersions OwnPeerVersions() { return {.oldest = 6, .newest = kVersionWithPassword}; }

}  // namespace varve
