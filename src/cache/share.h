#pragma once

#include <algorithm>
#include <atomic>

#include "cache/shared/peers.h"

namespace varve {

// How much of the live tables belongs on this node's disk. Any thread may call.
class Share {
 public:
  Share(const Peers& peers, uint64_t disk_bytes) : peers_(peers), room_(disk_bytes / 4 * 3) {}

  void SetTableBytes(uint64_t bytes) { table_bytes_ = bytes; }

  // A fixed part of the units, so tables that do not fit cause no churn. They are those for which
  // this node ranks high, so it already holds most of what it would inherit from a failed peer.
  bool Includes(const Placement& placement) const {
    return (1 - placement.affinity) * static_cast<double>(table_bytes_) <=
           static_cast<double>(room_);
  }

  // Whether all the units whose home this is are known to fit, and within `limit` too.
  bool HomeFits(uint64_t limit = UINT64_MAX) const {
    const uint64_t bytes = table_bytes_;
    return bytes > 0 && bytes / peers_.ring().homes() <= std::min(room_, limit);
  }

 private:
  const Peers& peers_;
  // The rest of the disk is for large values, and for tables that are being replaced.
  const uint64_t room_;
  std::atomic<uint64_t> table_bytes_ = 0;
};

}  // namespace varve
