#pragma once

#include <cstdint>

namespace varve {

// The versions of the peer protocol that a node speaks. Each link uses the newest that both of its
// ends do. An optional field needs no new version, but a new kind of message does.
struct PeerVersions {
  uint8_t oldest = 0;
  uint8_t newest = 0;
};

// This build's. They must include the newest of the release before, or no upgrade could roll.
PeerVersions OwnPeerVersions();

}  // namespace varve
