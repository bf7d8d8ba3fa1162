// The segments of changes in a backup store. None is ever changed, and no manifest names them.
#pragma once

#include <span>
#include <vector>

#include "admin/changes/dates.h"
#include "admin/changes/trail.h"
#include "admin/cluster_setup.h"
#include "admin/tree_writer.h"
#include "base/optional_fields.h"

namespace varve {

// A tool reads this many at a time.
inline constexpr size_t kSegmentsAtOnce = 16;
inline constexpr size_t kSegmentBytesAtOnce = 128 * kMiB;

struct SegmentBody {
  ClusterSetup setup;
  std::vector<SavedDate> dates;
  Bytes packed_rows;
  OptionalFields optional_fields;
};

// The rows are in order of timestamp, and their values are inline.
Bytes PackRows(const std::vector<RowView>& rows);
Result<RowBatch> UnpackRows(const Segment& segment, const Bytes& packed);

Task<Status> SaveSegment(Storage storage, Segment segment, SegmentBody body);
// Once this succeeds the segment is durable, even if its writer died before it knew.
Task<Result<SegmentBody>> LoadSegment(Storage storage, Segment segment);

// In order of `after.ts`. An orphan among them is no accident of a listing beside a writer.
Task<Result<std::vector<Segment>>> ListSegments(const Checkpoint& backups);

// Says what is missing before an orphan.
Error LostBefore(const Store& store, const Segment& orphan);

// Deletes those that end at or before the oldest backup.
Task<Status> PruneSegments(const Checkpoint& backups);

// Whether a backup has followed the cluster into this store, as the newest one found.
bool IsFollowed(const Checkpoint& backups);

}  // namespace varve
