#include "cluster/leading/relay_tree.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/hooks.h"

namespace varve {

void RelayTree::Add(std::string node) {
  Remove(node);
  places_.push_back({std::move(node)});
}

void RelayTree::Remove(const std::string& node) {
  for (Place& place : places_) {
    if (place.node == node || place.relay == node) Detach(place);
  }
  std::erase_if(places_, [&](const Place& place) { return place.node == node; });
}

void RelayTree::OnLeft(const std::string& node, const std::string& relay, Instant now) {
  Place* const child = Find(node);
  // The node may have been moved while its report was on the way.
  if (child == nullptr || relay.empty() || child->relay != relay) return;
  Find(relay)->suspect_until = now + suspicion_;
  Detach(*child);
}

std::vector<RelayTree::Move> RelayTree::Mend(size_t fan_out, Instant now) {
  const size_t fed = Fed().size();
  return fed < fan_out ? Recall(fan_out - fed) : Shed(fan_out, now);
}

std::vector<RelayTree::Place*> RelayTree::Fed() {
  std::vector<Place*> fed;
  for (Place& place : places_) {
    if (place.relay.empty()) fed.push_back(&place);
  }
  return fed;
}

std::vector<RelayTree::Move> RelayTree::Recall(size_t most) {
  std::vector<Move> moves;
  for (Place& place : places_) {
    if (moves.size() == most || place.relay.empty()) continue;
    REACHED("relay_tree.child_recalled");
    Detach(place);
    moves.push_back({place.node, ""});
  }
  return moves;
}

std::vector<RelayTree::Move> RelayTree::Shed(size_t fan_out, Instant now) {
  const auto suspect = [now](const Place* place) { return now < place->suspect_until; };
  std::vector<Place*> fed = Fed();
  // Ties go by place in `places_`, which is by age.
  std::ranges::sort(fed, {}, [&](const Place* place) {
    return std::tuple(place->children == 0, suspect(place), place);
  });
  const auto relays = fed | std::views::take(fan_out);
  if (std::ranges::all_of(relays, suspect)) return {};
  std::vector<Move> moves;
  const auto move = [&](Place& child) {
    Place* const relay = std::ranges::min(
        relays, {}, [&](Place* place) { return std::pair(suspect(place), place->children); });
    Detach(child);
    child.relay = relay->node;
    ++relay->children;
    moves.push_back({child.node, relay->node});
  };
  for (Place* const spare : fed | std::views::drop(fan_out)) {
    // A node passes on only what the leader itself sends it.
    for (Place& place : places_) {
      if (place.relay == spare->node) move(place);
    }
    move(*spare);
  }
  return moves;
}

RelayTree::Place* RelayTree::Find(const std::string& node) {
  const auto place = std::ranges::find(places_, node, &Place::node);
  return place == places_.end() ? nullptr : &*place;
}

void RelayTree::Detach(Place& place) {
  if (!place.relay.empty()) --Find(std::exchange(place.relay, ""))->children;
}

}  // namespace varve
