#include "cache/peers/ring.h"

#include <algorithm>

#include "base/envelope.h"
#include "base/hooks.h"
#include "base/split_mix.h"
#include "cache/pieces/piece_key.h"

namespace varve {
namespace {

// The leader stops being a home only if this many other nodes can take over its units.
constexpr size_t kLeastHomes = 3;

double Score(uint64_t hash, uint64_t seed) { return SplitMix(hash ^ seed).Fraction(); }

}  // namespace

Ring::Ring(std::string_view self) : self_(self), own_seed_(Checksum(self)) {}

void Ring::SetPresent(const std::string& peer, bool present) {
  const std::lock_guard lock(mutex_);
  if (present ? present_.insert(peer).second : present_.erase(peer) > 0) ListPeers();
}

void Ring::SetKnown(std::vector<std::string> peers) {
  const std::lock_guard lock(mutex_);
  known_ = std::move(peers);
  ChooseOwners();
}

void Ring::SetStrangers(std::set<std::string> peers) {
  const std::lock_guard lock(mutex_);
  strangers_ = std::move(peers);
  ListPeers();
  ChooseOwners();
}

void Ring::SetLeader(std::string_view address) {
  const std::lock_guard lock(mutex_);
  leader_seed_ = Checksum(address);
  ChooseOwners();
}

void Ring::SetRanges(std::vector<OwnedRange> ranges, std::vector<TableKeys> tables) {
  const std::lock_guard lock(mutex_);
  const bool moved = owners_.SetRanges(std::move(ranges));
  owners_.NoteLive(std::move(tables));
  if (moved) on_ranges_moved_();
}

void Ring::Note(TableKeys table) {
  const std::lock_guard lock(mutex_);
  owners_.Note(std::move(table));
}

void Ring::Note(const Piece& value, std::string_view key) {
  const std::lock_guard lock(mutex_);
  owners_.Note(value, key);
}

std::optional<TableKeys> Ring::KeysOf(ObjectId table) const {
  const std::lock_guard lock(mutex_);
  return owners_.KeysOf(table);
}

OwnerList Ring::ListOwners() const {
  const std::lock_guard lock(mutex_);
  OwnerList list = owners_.List();
  const auto clear_if_away = [this](std::string& owner) {
    if (owner != self_ && !IsPeer(owner)) owner.clear();
  };
  for (OwnerList::Range& range : list.ranges) clear_if_away(range.owner);
  std::ranges::for_each(list.slots, clear_if_away);
  return list;
}

size_t Ring::homes() const {
  const std::lock_guard lock(mutex_);
  return peers_.size() + (Spared() ? 0 : 1);
}

bool Ring::spares_self() const {
  const std::lock_guard lock(mutex_);
  return Spared() == own_seed_;
}

Placement Ring::Place(const Piece& unit, bool formerly) const {
  const uint64_t hash = PieceKey(unit).hash;
  const std::lock_guard lock(mutex_);
  const std::optional<uint64_t> spared = Spared();
  const std::optional<OwnerMap::Owners> owners = owners_.Find(unit);
  if (!owners) {
    const bool leader_was_home = formerly && !Rank(hash, std::nullopt).home;
    return Rank(hash, leader_was_home ? std::nullopt : spared);
  }
  Placement placement;
  if (owners->home == self_) {
    const bool may_ask = IsPeer(owners->former) && (formerly || Checksum(owners->former) != spared);
    if (may_ask) placement.peer = owners->former;
  } else if (IsPeer(owners->home)) {
    placement = {.home = false, .peer = owners->home};
  } else {
    REACHED("cache.owner_is_away");
    placement = Rank(owners->hash, spared);
  }
  placement.affinity = Score(hash, own_seed_);
  placement.owner = owners->own ? Placement::Owner::kSelf : Placement::Owner::kOthers;
  return placement;
}

Placement Ring::Rank(uint64_t hash, std::optional<uint64_t> spared) const {
  const double own = Score(hash, own_seed_);
  if (peers_.empty()) return {.affinity = own};
  const auto rank = [&](uint64_t seed) { return seed == spared ? -1 : Score(hash, seed); };
  const Peer& best =
      *std::ranges::max_element(peers_, {}, [&](const Peer& peer) { return rank(peer.seed); });
  return {rank(own_seed_) >= rank(best.seed), best.address, own};
}

std::optional<uint64_t> Ring::Spared() const {
  const auto leads = [this](const Peer& peer) { return peer.seed == leader_seed_; };
  const bool present = own_seed_ == leader_seed_ || std::ranges::any_of(peers_, leads);
  return present && peers_.size() >= kLeastHomes ? leader_seed_ : std::nullopt;
}

bool Ring::IsPeer(const std::string& address) const {
  return present_.contains(address) && !strangers_.contains(address);
}

void Ring::ListPeers() {
  peers_.clear();
  for (const std::string& peer : present_) {
    if (!strangers_.contains(peer)) peers_.push_back({Checksum(peer), peer});
  }
}

void Ring::ChooseOwners() {
  std::vector<std::string> nodes = known_;
  std::erase_if(nodes, [this](const std::string& peer) { return strangers_.contains(peer); });
  nodes.push_back(self_);
  if (nodes.size() > kLeastHomes) {
    std::erase_if(nodes,
                  [this](const std::string& node) { return Checksum(node) == leader_seed_; });
  }
  if (owners_.SetNodes(std::move(nodes))) on_ranges_moved_();
}

}  // namespace varve
