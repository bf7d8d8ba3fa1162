// What a tree has that the one before it lacks, as it is stored. It names the earlier tree's tables
// and blobs by their places: tables count through the runs of each space in turn.
#pragma once

#include <variant>
#include <vector>

#include "base/result.h"
#include "layers/tree.h"

namespace varve {

struct TreeDelta {
  struct Death {
    uint64_t sample = 0;
    Timestamp dead_ts;
  };
  // All that can change in a table's entry.
  struct Marks {
    uint64_t table = 0;
    bool due = false;
    std::vector<Death> deaths;
  };
  struct KeptTables {
    uint64_t first = 0;
    uint64_t count = 0;
  };
  struct RunParts {
    std::vector<std::variant<KeptTables, TableInfo>> parts;
    bool merging = false;
    OptionalFields optional_fields;
  };
  // Each of these is `gap` places, or microseconds of ticket, after the one before it.
  struct ChangedBlob {
    uint64_t gap = 0;
    // Twice its live bytes, plus 1 if it is draining. Zero if it is no longer listed.
    uint64_t state = 0;
  };
  struct NewBlob {
    uint64_t gap = 0;
    uint64_t nonce = 0;
    uint64_t size = 0;
    // Four times its other bytes than the live ones, plus 2 if it was repacked, and 1 if draining.
    uint64_t state = 0;
  };

  std::vector<Marks> marks;
  std::vector<RunParts> row_runs;
  std::vector<RunParts> token_runs;
  std::vector<ChangedBlob> changed_blobs;
  std::vector<NewBlob> new_blobs;
  // Of the result. A node with a wrong list would one day sweep live blobs.
  uint64_t blob_count = 0;
  uint64_t live_bytes = 0;
  OptionalFields optional_fields;
  std::vector<RunParts> timer_runs;
  std::vector<RunParts> entry_runs;
  std::vector<IndexProgress> indexes;  // All of them.
};

TreeDelta DeltaBetween(const Tree& before, const Tree& after);
// Fails with kCorrupt if the delta does not fit.
Result<Tree> ApplyDelta(Tree before, TreeDelta delta);

}  // namespace varve
