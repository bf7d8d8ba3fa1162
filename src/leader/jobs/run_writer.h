#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "layers/space.h"
#include "leader/jobs/row_sampler.h"
#include "leader/jobs/uploader.h"
#include "table/table_builder.h"

namespace varve {

// Cuts sorted rows into the tables of a run, notes what compaction needs to know of each, and
// uploads them.
class RunWriter {
 public:
  RunWriter(Uploader& uploader, Space space) : uploader_(uploader), space_(space) {}

  // Rows come by key, then newest first. A pointer must be well formed.
  void Add(const RowView& row);
  // Marks the table that holds the last row added.
  void MarkDue() { notes_.due = true; }

  // Call this often: finished tables stay in memory until then.
  Task<Status> UploadFinishedTables();
  // The tables are durable only once the uploader has finished.
  Task<Result<std::vector<TableInfo>>> Finish();

 private:
  void Note(const RowView& row, bool shadowed);
  void EndTable();

  Uploader& uploader_;
  Space space_;
  std::optional<TableBuilder> builder_;
  TableInfo notes_;
  RowSampler sampler_;
  Timestamp last_ts_;
  std::deque<BuiltTable> finished_;
  std::vector<TableInfo> tables_;
};

}  // namespace varve
