// What one step of a merge does. Each step empties the lowest keys of the upper runs into the last,
// so the runs themselves say where the next step begins.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "layers/tree.h"
#include "table/storage.h"

namespace varve {

// Keys to merge, both ends included.
struct Slice {
  std::string first_key;
  std::string last_key;
};

inline std::string KeyAfter(std::string_view key) { return std::string(key) + '\0'; }

// Moves into the last run, unwritten, the large tables that overlap nothing in any of the runs.
void MoveLoneTables(std::span<Run> merge, const StorageTuning& tuning);

// The next keys of the upper runs or, given one run, of its due tables. Small neighbours are taken
// in too. Unset if there is nothing left to do. The step is sized to move `moving_share` of the
// values that due tables point to.
std::optional<Slice> NextSlice(std::span<Run> merge, const StorageTuning& tuning,
                               double moving_share = 1);

}  // namespace varve
