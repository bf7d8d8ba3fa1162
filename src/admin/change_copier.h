#pragma once

#include <deque>
#include <memory>
#include <string>

#include "admin/tree_writer.h"
#include "client/scan.h"
#include "table/row_cursor.h"

namespace varve {

struct CopyCounts {
  uint64_t rows = 0;  // At the timestamp, changed or not.
  uint64_t copied_rows = 0;
  uint64_t copied_bytes = 0;
  uint64_t deleted_rows = 0;
};

// Writes how a cluster's rows at `ts` differ from those of the last backup. It walks both sets of
// keys and versions side by side, and fetches only the values that changed.
class ChangeCopier {
 public:
  // `last` must outlive it.
  ChangeCopier(client::Client& client, Timestamp ts, const Checkpoint& last, TreeWriter& writer);

  // Fails with kInvalid if the rows cannot have come about since the last backup.
  Task<Result<CopyCounts>> Copy();

 private:
  struct Change {
    std::string key;
    bool deleted = false;
  };

  Task<Status> CopyWhole(client::Page page);
  Task<Status> CopyChanges(client::Page page);
  // Whether the backed-up rows have been passed up to `key`, or all of them if there is none.
  bool Reached(std::optional<std::string_view> key) const;
  // Notes a delete for each backed-up key on the way there.
  Task<Status> Reach(std::optional<std::string_view> key);
  Status CheckIsNew(const client::Row& row) const;
  Task<Status> WriteChanges();
  Task<Result<RowBatch>> TakeChanges();
  Result<RowBatch> TakeFetched(Bytes reply, size_t changes, size_t values);
  void Add(const client::Row& row, RowBatch& batch);

  client::Client& client_;
  Timestamp ts_;
  Timestamp last_ts_;
  TreeWriter& writer_;
  // With nothing to compare against, values come with their keys.
  bool keys_only_;

  std::unique_ptr<RowCursor> old_rows_;
  std::deque<Change> changes_;  // In key order.
  size_t keys_per_fetch_ = 1;
  CopyCounts counts_;
};

}  // namespace varve
