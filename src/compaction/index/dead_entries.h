// When to rewrite entries only to be rid of those that have ended. Merges by size alone would
// leave a run of deletes above the entries that it ends, for as long as no third came.
#pragma once

#include <optional>
#include <span>

#include "compaction/slice_plan.h"
#include "layers/tree.h"

namespace varve {

struct DeadEntries {
  // The newest run with deletes that the horizon has passed. It is to be merged into the last.
  size_t first_run = 0;
  // If it is the last, the keys to rewrite there.
  Slice slice;
};

// Unset while few of the entries are dead.
std::optional<DeadEntries> FindDeadEntries(std::span<const Run> runs, Timestamp horizon,
                                           const StorageTuning& tuning);

}  // namespace varve
