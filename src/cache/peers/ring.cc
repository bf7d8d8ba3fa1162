#include "cache/peers/ring.h"

#include <algorithm>

#include "base/envelope.h"
#include "base/split_mix.h"
#include "cache/pieces/piece_key.h"

namespace varve {
namespace {

// The leader stops being a home only if this many other nodes can take over its units.
constexpr size_t kLeastHomes = 3;

}  // namespace

Ring::Ring(std::string_view self) : own_seed_(Checksum(self)) {}

void Ring::SetPresent(const std::string& peer, bool present) {
  const std::lock_guard lock(mutex_);
  std::erase_if(peers_, [&peer](const Peer& known) { return known.address == peer; });
  if (present) peers_.push_back({Checksum(peer), peer});
}

void Ring::SetLeader(std::string_view address) {
  const std::lock_guard lock(mutex_);
  leader_seed_ = Checksum(address);
}

Placement Ring::PlaceFormerly(const Piece& unit) const {
  const Placement among_all = Place(unit, /*spare_leader=*/false);
  return among_all.home ? Place(unit) : among_all;
}

size_t Ring::homes() const {
  const std::lock_guard lock(mutex_);
  return peers_.size() + (Spared() ? 0 : 1);
}

bool Ring::spares_self() const {
  const std::lock_guard lock(mutex_);
  return Spared() == own_seed_;
}

Placement Ring::Place(const Piece& unit, bool spare_leader) const {
  const auto score = [hash = PieceKey(unit).hash](uint64_t seed) {
    return SplitMix(hash ^ seed).Fraction();
  };
  const double own = score(own_seed_);
  const std::lock_guard lock(mutex_);
  if (peers_.empty()) return {.affinity = own};
  const std::optional<uint64_t> spared = spare_leader ? Spared() : std::nullopt;
  const auto rank = [&](uint64_t seed) { return seed == spared ? -1 : score(seed); };
  const Peer& best =
      *std::ranges::max_element(peers_, {}, [&](const Peer& peer) { return rank(peer.seed); });
  return {rank(own_seed_) >= rank(best.seed), best.address, own};
}

std::optional<uint64_t> Ring::Spared() const {
  const auto leads = [this](const Peer& peer) { return peer.seed == leader_seed_; };
  const bool present = own_seed_ == leader_seed_ || std::ranges::any_of(peers_, leads);
  return present && peers_.size() >= kLeastHomes ? leader_seed_ : std::nullopt;
}

}  // namespace varve
