// Which runs to merge. Runs of like size are merged, so a row is rewritten about once each time the
// data grows fourfold.
#pragma once

#include <optional>
#include <vector>

#include "layers/tree.h"
#include "table/storage.h"

namespace varve {

// Neighbouring runs, to be merged into the last of them over one step or many.
struct Merge {
  size_t first = 0;
  size_t target = 0;
};

// A new merge if one is called for, so that fresh runs do not pile up behind a long merge. Else the
// newest that is under way.
std::optional<Merge> NextMerge(const std::vector<Run>& runs, const StorageTuning& tuning);

// The bytes that this merge, and all that are under way, have yet to take from their upper runs.
uint64_t BytesToMerge(const std::vector<Run>& runs, const StorageTuning& tuning);

bool HasDueTable(const Run& run);
bool AnyTableIsDue(const std::vector<Run>& runs);

// Moves tables down, unwritten, to the lowest run that they can reach without meeting their keys.
// The runs of a load that is nearly in key order overlap only at their ends, and become two. It
// changes nothing unless that leaves fewer runs.
void SinkTables(std::vector<Run>& runs, const StorageTuning& tuning);

// A merge whose target is empty goes on into the run above.
void RemoveEmptyRuns(std::vector<Run>& runs);

}  // namespace varve
