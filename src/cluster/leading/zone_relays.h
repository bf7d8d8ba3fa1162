#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/leading/relay_tree.h"

namespace varve {

// A RelayTree for each zone, so that a record crosses into another zone once, and not once for each
// follower there. The methods are RelayTree's.
class ZoneRelays {
 public:
  ZoneRelays(std::string own_zone, const RelayTuning& tuning)
      : own_zone_(std::move(own_zone)), tuning_(tuning) {}

  void Add(const std::string& node, const std::string& zone);
  void Remove(const std::string& node);
  void OnLeft(const std::string& node, const std::string& relay, Instant now);
  // `fan_out` is for the leader's own zone, less the relays of the others.
  std::vector<RelayTree::Move> Mend(size_t fan_out, Instant now);
  size_t size() const;

 private:
  const std::string own_zone_;
  const RelayTuning tuning_;
  std::map<std::string, RelayTree> trees_;
};

}  // namespace varve
