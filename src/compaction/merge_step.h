#pragma once

#include <span>

#include "compaction/rewriter.h"
#include "compaction/slice_plan.h"

namespace varve {

// Moves a slice's rows from the upper of `runs` into the last, and drops those that no read needs.
// `beneath` are the older runs, which it leaves alone.
Task<Status> MergeSlice(const Checkpoint& base, Rewriter& rewriter, Space space,
                        std::span<Run> runs, std::span<const Run> beneath, Slice slice);

}  // namespace varve
