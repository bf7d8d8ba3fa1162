#include "net/peer_versions.h"

namespace varve {

PeerVersions OwnPeerVersions() { return {.oldest = 7, .newest = 7}; }

}  // namespace varve
