#include "cluster/leading/zone_relays.h"

#include <algorithm>
#include <iterator>

namespace varve {
namespace {

// A relay and its children.
constexpr size_t kMostNodesForOneRelay = 8;

}  // namespace

void ZoneRelays::Add(const std::string& node, const std::string& zone) {
  Remove(node);
  // A follower that names no zone may well be in this one, as while nodes are being upgraded.
  trees_.try_emplace(zone.empty() ? own_zone_ : zone, tuning_).first->second.Add(node);
}

void ZoneRelays::Remove(const std::string& node) {
  for (auto& [zone, tree] : trees_) tree.Remove(node);
  std::erase_if(trees_, [](const auto& entry) { return entry.second.size() == 0; });
}

void ZoneRelays::OnLeft(const std::string& node, const std::string& relay, Instant now) {
  for (auto& [zone, tree] : trees_) tree.OnLeft(node, relay, now);
}

std::vector<RelayTree::Move> ZoneRelays::Mend(size_t fan_out, Instant now) {
  std::vector<RelayTree::Move> moves;
  for (auto& [zone, tree] : trees_) {
    if (zone == own_zone_) continue;
    const size_t relays = (tree.size() + kMostNodesForOneRelay - 1) / kMostNodesForOneRelay;
    std::ranges::move(tree.Mend(relays, now), std::back_inserter(moves));
    fan_out -= std::min(relays, fan_out - 1);
  }
  if (const auto own = trees_.find(own_zone_); own != trees_.end()) {
    std::ranges::move(own->second.Mend(fan_out, now), std::back_inserter(moves));
  }
  return moves;
}

size_t ZoneRelays::size() const {
  size_t nodes = 0;
  for (const auto& [zone, tree] : trees_) nodes += tree.size();
  return nodes;
}

}  // namespace varve
