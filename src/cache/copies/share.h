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

  // Whether a unit belongs here. If the tables do not all fit, the same units are always chosen, so
  // they do not evict each other. They are those for which this node ranks highest, so when a peer
  // fails, this node already holds most of the units whose home it becomes.
  bool Includes(const Placement& placement) const {
    return (1 - placement.affinity) * static_cast<double>(table_bytes_) <=
           static_cast<double>(room());
  }

  // Whether all the units whose home this is are known to fit, and within `limit` too.
  bool HomeFits(uint64_t limit = UINT64_MAX) const {
    const uint64_t bytes = table_bytes_;
    return bytes > 0 && bytes / peers_.ring().homes() <= std::min(room(), limit);
  }

  // Whether the disk holds as much as that of a home that has fetched its own units.
  bool HoldsAHomesWorth() const {
    return units_.bytes() >= std::min(table_bytes_ / peers_.ring().homes(), room());
  }

 private:
  // The rest of the disk is for large values, and for tables that are being replaced.
  uint64_t room() const { return units_.budget() / 4 * 3; }

  const Peers& peers_;
  const UnitStore& units_;
  std::atomic<uint64_t> table_bytes_ = 0;
};

}  // namespace varve
