// The tables and blobs of a checkpoint.
#pragma once

#include <vector>

#include "base/optional_fields.h"
#include "layers/space.h"
#include "store/object_id.h"
#include "table/table_info.h"

namespace varve {

// Tables in the order of their rows. A key's rows are all in one table, or else in several that
// hold no other key.
struct Run {
  std::vector<TableInfo> tables;
  // Compaction is part way through merging it into the next run.
  bool merging = false;
  OptionalFields optional_fields;

  uint64_t bytes() const {
    uint64_t bytes = 0;
    for (const TableInfo& table : tables) bytes += table.size;
    return bytes;
  }
};

struct BlobInfo {
  ObjectId id;
  uint64_t size = 0;
  // The bytes that this checkpoint's rows point to.
  uint64_t live_bytes = 0;
  // Compaction wrote it, as full as it could, so being small is no reason to write it again.
  bool repacked = false;
  // Compaction moves each of its values that it meets to a new blob.
  bool draining = false;
  OptionalFields optional_fields;
};

// Runs are newest first: a key's rows in one run are all newer than its rows in the next.
struct Tree {
  std::vector<Run> row_runs;
  std::vector<Run> token_runs;
  std::vector<BlobInfo> blobs;  // In order of id.
  OptionalFields optional_fields;

  const std::vector<Run>& runs(Space space) const {
    return space == Space::kRows ? row_runs : token_runs;
  }
  std::vector<Run>& runs(Space space) { return space == Space::kRows ? row_runs : token_runs; }
};

}  // namespace varve
