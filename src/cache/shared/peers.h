#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cache/shared/peer_client.h"

namespace varve {

// The other nodes' caches. Any executor may call. Until it is told of members, this node is the
// home of every unit.
class Peers {
 public:
  explicit Peers(PeerAccess access) : access_(std::move(access)), ring_(access_.address) {}

  void SetMembers(std::vector<std::string> addresses);

  Placement Place(const Piece& unit) const { return ring_.Place(unit); }
  // Asks the placement's peer, if it has one. The answer comes within PatienceFor(want).
  Future<PeerAnswer> Ask(const Placement& placement, Want want, const Piece& piece);

 private:
  struct Known {
    std::unique_ptr<PeerClient> client;
    std::optional<Instant> forget_at;
  };

  // These run on the cache's executor.
  void Admit(const std::vector<std::string>& addresses);
  void ForgetDeparted();

  const PeerAccess access_;
  Ring ring_;
  std::map<std::string, Known> known_;
};

}  // namespace varve
