#pragma once

#include <deque>
#include <vector>

#include "compaction/row_sampler.h"
#include "compaction/uploader.h"
#include "layers/space.h"
#include "table/table_builder.h"

namespace varve {

// Cuts sorted rows into the tables of a run, notes what compaction needs to know of each, and
// uploads them.
class RunWriter {
 public:
  // `compressors` take turns at its blocks. With none, the caller's executor does the work.
  RunWriter(Uploader& uploader, Space space, std::vector<Executor*> compressors);

  // Rows come by key, then newest first. A pointer must be well formed.
  void Add(const RowView& row);
  // Marks the table that holds the last row added.
  void MarkDue() { building_.back().notes.due = true; }

  // Call this often: rows are compressed, and full tables uploaded, only then.
  Task<Status> Advance() { return Advance(/*open_tables=*/1); }
  // The tables are durable only once the uploader has finished.
  Task<Result<std::vector<TableInfo>>> Finish();

 private:
  struct Table {
    TableBuilder builder;
    TableInfo notes;
    RowSampler sampler;
    std::deque<Future<std::vector<DraftBlock>>> compressing;
  };

  void Note(const RowView& row, bool shadowed);
  Task<Status> Advance(size_t open_tables);
  Task<> Compress(Table& table, size_t most_unplaced);
  Task<Status> Upload(Table& table);

  Uploader& uploader_;
  Space space_;
  std::vector<Executor*> compressors_;
  size_t turn_ = 0;
  std::deque<Table> building_;  // All but the last are full.
  Timestamp last_ts_;
  std::vector<TableInfo> tables_;
};

}  // namespace varve
