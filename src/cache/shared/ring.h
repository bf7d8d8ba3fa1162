#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cache/cache.h"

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
  Placement Place(const Piece& unit) const;
  // This one too.
  size_t nodes() const;

 private:
  struct Peer {
    uint64_t seed;
    std::string address;
  };

  const uint64_t own_seed_;
  mutable std::mutex mutex_;
  std::vector<Peer> peers_;
};

}  // namespace varve
