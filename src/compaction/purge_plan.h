// Which keys to purge. A purge merges one range of keys from all runs into the last, which is the
// only way to be rid of rows that newer runs have overwritten.
//
// It takes the range that frees the most for what it rewrites, and only while there is too much
// garbage in all. So purges follow the writes a step at a time, and under even overwrites each
// range is left until it is about twice as dead as the whole.
#pragma once

#include <optional>

#include "compaction/room.h"
#include "compaction/slice_plan.h"
#include "layers/tree.h"

namespace varve {

struct Purge {
  // The newer runs hold nothing at or below the horizon, so they are left out.
  size_t first_run = 0;
  Slice slice;
  // About what this purge and those that must follow it will write.
  uint64_t backlog_bytes = 0;
};

// Unset if none is called for. It overlaps at most `step_bytes`, and one more table of each run.
// It is expected to write at most `most_written` bytes, or else the least that any purge can.
std::optional<Purge> NextPurge(const Tree& tree, Timestamp horizon, const StorageTuning& tuning,
                               Room room, uint64_t most_written);

}  // namespace varve
