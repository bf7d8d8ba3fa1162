#pragma once

#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "layers/key_span.h"
#include "layers/tree.h"

namespace varve {

void ForEachSample(auto&& runs, auto visit) {
  for (auto& run : runs) {
    for (auto& table : run.tables) {
      for (auto& sample : table.samples) visit(table, sample);
    }
  }
}

// When sampled keys were written, by their hashes.
using Overwrites = absl::flat_hash_map<uint64_t, Timestamp>;

// A flush adds a run on top. A compaction replaces all the runs that it saw, which are the oldest.
struct RunsEdit {
  Run added;
  size_t replaced = 0;
  std::vector<Run> replacements;
};

// A change in the bytes that rows point to in one blob.
struct BlobEdit {
  // Listed as this if the tree lacks it. `live_bytes` is unused.
  BlobInfo blob;
  int64_t live_change = 0;
};

// What a flush or a compaction changes in a tree.
struct TreeEdit {
  BySpace<RunsEdit> runs;
  std::vector<BlobEdit> blobs;  // In order of id.
  // Of all blobs, before those below start.
  bool stop_draining = false;
  std::vector<ObjectId> start_draining;
  // A flush's first write of each sampled key, or what a compaction found of its new samples.
  Overwrites overwritten;
  // Of the unmarked samples that a compaction drew, and that its base did not have.
  std::vector<std::string> new_sample_keys;

  // The tables that a purge has left with no row that is dead at its horizon.
  absl::flat_hash_set<ObjectId> purged;
  Timestamp purge_horizon;

  // For the manifest's `keys_of_large_values` and `last_purge`.
  KeyHull keys_of_large_values;
  bool ends_purge = false;

  // If set, all of the tree's.
  std::optional<std::vector<IndexProgress>> indexes;
};

// `tree` is the job's base, or that with edits of the other kind of job applied.
void ApplyEdit(const TreeEdit& edit, Tree& tree);

}  // namespace varve
