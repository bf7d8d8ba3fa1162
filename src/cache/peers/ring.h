#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cache/peers/owner_map.h"
#include "cache/pieces/piece.h"

namespace varve {

// Where a unit belongs, as one node sees it.
struct Placement {
  // Who owns the ranges of keys that a unit's table lies in.
  enum class Owner : uint8_t { kNobody, kOthers, kSelf };

  // Whether this node ranks first for the unit.
  bool home = true;
  // The best ranked of the others: the home, or else the node that was the home before this one.
  std::optional<std::string> peer;
  // This node's score for the unit, spread evenly from 0 to 1.
  double affinity = 0;
  Owner owner = Owner::kNobody;
};

// Finds each unit's home among the nodes of this zone. That is the owner of its table's range, if
// it has one that answers. Otherwise nodes are ranked by rendezvous hashing, so that one that comes
// or goes moves only its own share. Nodes need not agree: a difference costs a second get. Any
// thread may call.
class Ring {
 public:
  explicit Ring(std::string_view self);

  // Whether the peer answers.
  void SetPresent(const std::string& peer, bool present);
  // The peers that may own ranges, whether or not they answer just now.
  void SetKnown(std::vector<std::string> peers);
  // The peers that are never homes for this node.
  void SetStrangers(std::set<std::string> peers);
  // The leader's link carries the log. So where there are nodes enough, it is nobody's home, and
  // its share falls to those that rank second. The address may be this node's own, or empty.
  void SetLeader(std::string_view address);
  // The ranges of the newest checkpoint, and its tables of rows.
  void SetRanges(std::vector<OwnedRange> ranges, std::vector<TableKeys> tables);
  // Called whenever this node gains or loses a range. It must not call the ring. Set it first.
  void OnRangesMoved(std::function<void()> handler) { on_ranges_moved_ = std::move(handler); }

  // As in OwnerMap.
  void Note(TableKeys table);
  void Note(const Piece& value, std::string_view key);
  std::optional<TableKeys> KeysOf(ObjectId table) const;
  // It names no owner that does not answer.
  OwnerList ListOwners() const;

  Placement Place(const Piece& unit) const { return Place(unit, /*formerly=*/false); }
  // As Place, but names the leader for a unit whose home it was before it led. It may still hold
  // it.
  Placement PlaceFormerly(const Piece& unit) const { return Place(unit, /*formerly=*/true); }
  // How many nodes are homes.
  size_t homes() const;
  // Whether this node leads, and is therefore no home.
  bool spares_self() const;

 private:
  struct Peer {
    uint64_t seed;
    std::string address;
  };

  Placement Place(const Piece& unit, bool formerly) const;

  // The rest need the lock.
  // By the scores for this hash. The node with the seed `spared` ranks last.
  Placement Rank(uint64_t hash, std::optional<uint64_t> spared) const;
  // The leader's seed, if it is spared from being a home.
  std::optional<uint64_t> Spared() const;
  bool IsPeer(const std::string& address) const;
  void ListPeers();
  void ChooseOwners();

  const std::string self_;
  const uint64_t own_seed_;
  std::function<void()> on_ranges_moved_ = [] {};
  mutable std::mutex mutex_;
  std::set<std::string> present_;
  std::set<std::string> strangers_;
  std::vector<std::string> known_;
  std::vector<Peer> peers_;  // Those that are present, and no strangers.
  std::optional<uint64_t> leader_seed_;
  OwnerMap owners_{self_};
};

}  // namespace varve
