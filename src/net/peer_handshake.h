// How two nodes that share a TLS session show each other that they know the cluster's secret, and
// agree on a version. The dialler sends its introduction, and if that is sound the acceptor answers
// with its own:
//
//   3 bytes:   the service, and the oldest and newest version that the sender speaks
//   32 bytes:  HMAC-SHA256(secret, "dial" or "accept" + those 3 bytes + the TLS channel binding)
//
// With one of the PeerPasswords, `secret` is HMAC-SHA256(the store's secret, "peer" + that).
// No two sessions have one binding, so an introduction cannot be replayed or relayed. Every release
// must keep this layout, since it is read before a version is agreed.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "base/transport.h"
#include "net/peer_versions.h"
#include "net/signature.h"

namespace varve {

enum class PeerRole : uint8_t { kDialler, kAcceptor };

struct Introduction {
  PeerService service{};
  PeerVersions versions;
};

inline constexpr size_t kIntroductionBytes = 3 + kSignatureBytes;

struct PeerHandshake {
  // What this end sends.
  std::string Write(Introduction own) const;
  // Fails with kInvalid unless the other end of this session wrote `bytes` with the same secret.
  Result<Introduction> Read(std::string_view bytes) const;

  PeerRole role{};
  std::string secret;
  std::string channel_binding;
};

// The newest version that both speak. Fails with kInvalid if there is none.
Result<uint8_t> AgreeOnVersion(PeerVersions own, PeerVersions other);

}  // namespace varve
