#pragma once

#include <string>
#include <vector>

#include "flow/link_tuning.h"

namespace varve {

// The leader's plan of who feeds whom. It feeds some followers itself, and spreads the rest
// evenly over those. Nodes go by their peer addresses. The plan is advice: a follower that is not
// fed well comes back, so safety never rests on it.
class RelayTree {
 public:
  struct Move {
    std::string node;
    std::string relay;  // Empty for the leader.
  };

  explicit RelayTree(const RelayTuning& tuning = {}) : suspicion_(tuning.suspicion) {}

  // The leader feeds a new node.
  void Add(std::string node);
  void Remove(const std::string& node);
  // `node` has given up on `relay`. That relay gets no new children for a while, and if it has none
  // left, another follower may take its place.
  void OnLeft(const std::string& node, const std::string& relay, Instant now);

  // The moves after which the leader feeds `fan_out` followers. The plan assumes that they are
  // made. A relay that has children is moved only if there are too many relays.
  std::vector<Move> Mend(size_t fan_out, Instant now);
  size_t size() const { return places_.size(); }

 private:
  struct Place {
    std::string node;
    std::string relay;
    size_t children = 0;
    Instant suspect_until = kLongAgo;
  };

  // Recall brings followers back to the leader, and Shed moves those beyond the fan-out to relays.
  std::vector<Move> Recall(size_t most);
  std::vector<Move> Shed(size_t fan_out, Instant now);
  std::vector<Place*> Fed();
  Place* Find(const std::string& node);
  void Detach(Place& place);

  const Duration suspicion_;
  std::vector<Place> places_;  // The oldest first.
};

}  // namespace varve
