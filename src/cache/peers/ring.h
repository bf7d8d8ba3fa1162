#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cache/pieces/piece.h"

namespace varve {

// Where a unit belongs, as one node sees it.
struct Placement {
  // Whether this node ranks first for the unit.
  bool home = true;
  // The best ranked of the others: the home, or else the node that was the home before this one.
  std::optional<std::string> peer;
  // This node's score for the unit, spread evenly from 0 to 1.
  double affinity = 0;
};

// Ranks nodes for each unit by rendezvous hashing, so that one that comes or goes moves only its
// own share. Nodes need not agree: a difference costs a second get. Any thread may call.
class Ring {
 public:
  explicit Ring(std::string_view self);

  void SetPresent(const std::string& peer, bool present);
  // The leader's link carries the log. So where there are nodes enough, it is nobody's home, and
  // its share falls to those that rank second. The address may be this node's own, or empty.
  void SetLeader(std::string_view address);

  Placement Place(const Piece& unit) const { return Place(unit, /*spare_leader=*/true); }
  // As Place, but names the leader for a unit whose home it was before it led. It may still hold
  // it.
  Placement PlaceFormerly(const Piece& unit) const;
  // How many nodes are homes.
  size_t homes() const;
  // Whether this node leads, and is therefore no home.
  bool spares_self() const;

 private:
  struct Peer {
    uint64_t seed;
    std::string address;
  };

  Placement Place(const Piece& unit, bool spare_leader) const;
  // The leader's seed, if it is spared from being a home. It needs the lock.
  std::optional<uint64_t> Spared() const;

  const uint64_t own_seed_;
  mutable std::mutex mutex_;
  std::vector<Peer> peers_;
  std::optional<uint64_t> leader_seed_;
};

}  // namespace varve
