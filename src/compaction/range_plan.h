// Divides the keys into the ranges that nodes own.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cache/pieces/owned_range.h"
#include "layers/tree.h"

namespace varve {

// What the cluster's nodes call for.
struct RangeGoal {
  // `disks` has the size of each node's disk cache, for those that have one.
  static RangeGoal For(std::span<const uint64_t> disks);
  static RangeGoal None() { return {.room_bytes = UINT64_MAX}; }

  // There are no ranges while the tables fit in this.
  uint64_t room_bytes = 0;
  // Otherwise about this many. Zero leaves them as they are.
  size_t ranges = 0;
};

// The ranges for a checkpoint with this tree. They are `previous`, except where a range has grown
// enough to be split, or two have shrunk enough to be joined: moving a range costs a copy of it.
std::vector<OwnedRange> PlanRanges(const Tree& tree, std::vector<OwnedRange> previous,
                                   RangeGoal goal);

}  // namespace varve
