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

std::vector<RelayTree::Move> RelayTree::Mend(Instant now) {
  std::vector<Place*> fed;
  for (Place& place : places_) {
    if (place.relay.empty()) fed.push_back(&place);
  }
  return fed.size() < fan_out_ ? Recall(fan_out_ - fed.size()) : Shed(std::move(fed), now);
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

std::vector<RelayTree::Move> RelayTree::Shed(std::vector<Place*> fed, Instant now) const {
  const auto suspect = [now](const Place* place) { return now < place->suspect_until; };
  // Ties go by place in `places_`, which is by age.
  std::ranges::sort(fed, {}, [&](const Place* place) {
    return std::tuple(place->children == 0, suspect(place), place);
  });
  std::vector<Move> moves;
  for (Place* const child : fed | std::views::drop(fan_out_)) {
    Place* const relay = std::ranges::min(fed | std::views::take(fan_out_), {}, [&](Place* place) {
      return std::pair(suspect(place), place->children);
    });
    if (suspect(relay)) break;
    child->relay = relay->node;
    ++relay->children;
    moves.push_back({child->node, relay->node});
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
