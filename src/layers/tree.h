// The tables and blobs of a checkpoint.
#pragma once

#include <algorithm>
#include <vector>

#include "base/optional_fields.h"
#include "layers/blob_list.h"
#include "layers/index/definition.h"
#include "layers/space.h"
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

// Runs are newest first: a key's rows in one run are all newer than its rows in the next.
struct Tree {
  std::vector<Run> row_runs;
  std::vector<Run> token_runs;
  BlobList blobs;
  OptionalFields optional_fields;
  std::vector<Run> timer_runs;
  // These two go together, and are true only of these very rows. A tree that is made of some of
  // them must have neither. Its leader then builds the indexes again.
  std::vector<Run> entry_runs;
  std::vector<IndexProgress> indexes;

  // The stored layout needs a field for each space, since a later one must follow the others.
  static constexpr auto kRuns =
      ForEachSpace(&Tree::row_runs, &Tree::token_runs, &Tree::timer_runs, &Tree::entry_runs);

  const std::vector<Run>& runs(Space space) const { return this->*kRuns[space]; }
  std::vector<Run>& runs(Space space) { return this->*kRuns[space]; }
  // How many runs the space with the most has.
  size_t most_runs() const {
    size_t most = 0;
    for (const Space space : kSpaces) most = std::max(most, runs(space).size());
    return most;
  }
};

}  // namespace varve
