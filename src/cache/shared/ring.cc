#include "cache/shared/ring.h"

#include <algorithm>

#include "base/envelope.h"
#include "base/split_mix.h"
#include "cache/piece_key.h"

namespace varve {

Ring::Ring(std::string_view self) : own_seed_(Checksum(self)) {}

void Ring::SetPresent(const std::string& peer, bool present) {
  const std::lock_guard lock(mutex_);
  std::erase_if(peers_, [&peer](const Peer& known) { return known.address == peer; });
  if (present) peers_.push_back({Checksum(peer), peer});
}

size_t Ring::nodes() const {
  const std::lock_guard lock(mutex_);
  return peers_.size() + 1;
}

Placement Ring::Place(const Piece& unit) const {
  const auto score = [hash = PieceKey(unit).hash](uint64_t seed) {
    return SplitMix(hash ^ seed).Fraction();
  };
  const double own = score(own_seed_);
  const std::lock_guard lock(mutex_);
  if (peers_.empty()) return {.affinity = own};
  const Peer& best =
      *std::ranges::max_element(peers_, {}, [&](const Peer& peer) { return score(peer.seed); });
  return {own >= score(best.seed), best.address, own};
}

}  // namespace varve
