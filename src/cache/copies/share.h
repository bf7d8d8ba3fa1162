#pragma once

#include <algorithm>
#include <atomic>

#include "cache/peers/peers.h"
#include "cache/pieces/unit_store.h"

namespace varve {

// How much of the live tables belongs on this node's disk. Any thread may call.
class Share {
 public:
  Share(const Peers& peers, const UnitStore& units) : peers_(peers), units_(units) {}

  void SetTableBytes(uint64_t bytes) { table_bytes_ = bytes; }
  // Of those, the bytes in this node's own ranges.
  void SetOwnBytes(uint64_t bytes) { own_bytes_ = bytes; }
  bool owns_any() const { return own_bytes_ > 0; }

  bool HoldsAll() const { return table_bytes_ <= room(); }

  // Whether there is a place for a unit here. The node's own ranges come first. Of what does not
  // all fit, the same units are always chosen, so they do not evict each other. They are those for
  // which this node ranks highest, so when a peer fails, this node already holds most of the units
  // whose home it becomes by rank.
  bool Includes(const Placement& placement) const {
    if (HoldsAll()) return true;
    const auto all = static_cast<double>(table_bytes_);
    const auto room_bytes = static_cast<double>(room());
    const auto own = static_cast<double>(own_bytes_);
    if (placement.owner == Placement::Owner::kSelf) {
      return (1 - placement.affinity) * own <= room_bytes;
    }
    return (1 - placement.affinity) * (all - own) <= room_bytes - own;
  }

  // Whether to bring a unit before any reader has missed it. Clients that route never ask for
  // another node's ranges.
  bool Stocks(const Placement& placement) const {
    if (placement.owner == Placement::Owner::kOthers) return HoldsAll();
    return Includes(placement) || (placement.home && HomeFits());
  }

  // Whether all the units whose home this is are known to fit, and within `limit` too.
  bool HomeFits(uint64_t limit = UINT64_MAX) const {
    const uint64_t bytes = table_bytes_;
    const uint64_t at_home = owns_any() ? own_bytes_.load() : bytes / peers_.ring().homes();
    return bytes > 0 && at_home <= std::min(room(), limit);
  }

  // Whether the disk holds as much as that of a home that has fetched its own units.
  bool HoldsAHomesWorth() const {
    return units_.bytes() >= std::min(table_bytes_ / peers_.ring().homes(), room());
  }

 private:
  uint64_t room() const { return RoomForTables(units_.budget()); }

  const Peers& peers_;
  const UnitStore& units_;
  std::atomic<uint64_t> table_bytes_ = 0;
  std::atomic<uint64_t> own_bytes_ = 0;
};

}  // namespace varve
