#include "compaction/tree_edit.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace varve {
namespace {

void EditRuns(const RunsEdit& edit, std::vector<Run>& runs) {
  INVARIANT_LE(edit.replaced, runs.size(), "only compaction removes runs");
  runs.resize(runs.size() - edit.replaced);
  runs.insert(runs.end(), edit.replacements.begin(), edit.replacements.end());
  if (!edit.added.tables.empty()) runs.insert(runs.begin(), edit.added);
}

// A rewritten row is likely to be drawn again, but compaction did not see what killed it if that is
// in a newer run. So what was known of the old samples is carried over.
void EditRowRuns(const TreeEdit& edit, std::vector<Run>& runs) {
  absl::flat_hash_map<std::pair<uint64_t, Timestamp>, Timestamp> dead;
  ForEachSample(runs, [&](const TableInfo& /*table*/, const RowSample& sample) {
    if (sample.dead_ts != Timestamp{}) dead[{sample.key_hash, sample.ts}] = sample.dead_ts;
  });
  EditRuns(edit.runs[Space::kRows], runs);
  ForEachSample(runs, [&](const TableInfo& table, RowSample& sample) {
    if (sample.dead_ts != Timestamp{}) return;
    if (const auto known = dead.find({sample.key_hash, sample.ts}); known != dead.end()) {
      // A mark that outlives a purge is false, from keys of equal hash, and would cause another.
      if (known->second <= edit.purge_horizon && edit.purged.contains(table.id)) return;
      sample.dead_ts = known->second;
    } else if (const auto write = edit.overwritten.find(sample.key_hash);
               write != edit.overwritten.end() && write->second > sample.ts) {
      sample.dead_ts = write->second;
    }
  });
}

// A blob leaves the list with its last pointer, and comes back if its open ticket brings another.
BlobList EditBlobs(const TreeEdit& edit, BlobList blobs) {
  std::vector<BlobInfo> changes;
  for (const auto& [listing, live_change] : edit.blobs) {
    const BlobInfo* listed = blobs.Find(listing.id);
    BlobInfo& blob = changes.emplace_back(listed != nullptr ? *listed : listing);
    const int64_t live_bytes = static_cast<int64_t>(blob.live_bytes) + live_change;
    INVARIANT_LE(0, live_bytes, "a blob loses only pointers that were counted");
    blob.live_bytes = live_bytes;
  }
  blobs = blobs.With(changes);
  return (edit.stop_draining ? blobs.WithNoneDraining() : blobs).WithDraining(edit.start_draining);
}

}  // namespace

void ApplyEdit(const TreeEdit& edit, Tree& tree) {
  EditRowRuns(edit, tree.row_runs);
  for (const Space space : kSpaces) {
    if (space != Space::kRows) EditRuns(edit.runs[space], tree.runs(space));
  }
  tree.blobs = EditBlobs(edit, tree.blobs);
  if (edit.indexes) tree.indexes = *edit.indexes;
}

}  // namespace varve
