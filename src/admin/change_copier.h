#pragma once

#include <deque>
#include <memory>
#include <string>

#include "admin/offline_tree.h"
#include "client/scan.h"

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
  ChangeCopier(client::Client& client, Timestamp ts, const std::shared_ptr<const Checkpoint>& last,
               TreeWriter& writer);

  // Fails with kInvalid if the rows cannot have come about since the last backup.
  Task<Result<CopyCounts>> Copy();

 private:
  // Writes a delete for each backed-up key before `key`, or for all that are left. Stops early if
  // it needs the next page of them, and then gives false.
  bool DeleteBefore(std::optional<std::string_view> key);
  Task<Status> LoadOldRows();
  Status Compare(const client::Row& row);
  Task<Status> FetchChanged();
  void Write(const client::Row& row);

  client::Client& client_;
  Timestamp ts_;
  Timestamp last_ts_;
  TreeWriter& writer_;
  // With nothing to compare against, values come with their keys.
  bool keys_only_;

  TreeScan old_scan_;
  std::deque<PageRow> old_rows_;
  std::deque<std::string> changed_;
  size_t keys_per_fetch_ = 1;
  CopyCounts counts_;
};

}  // namespace varve
