#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "admin/overlap.h"
#include "admin/tree_writer.h"
#include "client/progress_bar.h"
#include "client/scan.h"
#include "table/row_cursor.h"

namespace varve {

struct CopyCounts {
  uint64_t rows = 0;  // At the timestamp, changed or not.
  uint64_t copied_rows = 0;
  uint64_t copied_bytes = 0;
  uint64_t deleted_rows = 0;
};

struct CopyTally {
  CopyCounts counts;
  client::ProgressBar progress{"backup", "rows", 0};
};

// Writes how a cluster's rows at `ts` differ from those of the last backup. It walks both sets of
// keys and versions side by side, and fetches only the values that changed.
class ChangeCopier {
 public:
  // The arguments must outlive it. It adds to `tally`. `format` is the cluster's.
  ChangeCopier(client::Client& client, FormatNumber format, Timestamp ts, const Checkpoint& last,
               TreeWriter& writer, CopyTally& tally);

  // Both fail with kInvalid if the rows cannot have come about since the last backup. An empty key
  // is no bound.
  Task<Status> CopyChangesUpTo(std::string key);
  // For keys that `last` has none of. It gives false if it stopped early, at about `pause_at`.
  Task<Result<bool>> CopyAllAfter(std::string key, Instant pause_at);

 private:
  struct Change {
    std::string key;
    bool deleted = false;
    Timestamp expires_ts;
  };

  // Some changes, and the reply that has their values.
  struct Fetched {
    std::vector<Change> changes;
    Result<Bytes> reply;
  };

  client::Scan NewScan(client::ScanOptions options) const;
  Task<Result<client::Page>> NextPage(client::Scan& scan);
  Task<Status> CopyWhole(client::Page page);
  Task<Status> CopyChanges(client::Page page);
  // For a row that has expired, whose value only a scan gives.
  Task<Status> CopyExpired(std::string key);
  // Whether the backed-up rows have been passed up to `key`, or all of them if there is none.
  bool Reached(std::optional<std::string_view> key) const;
  // Notes a delete for each backed-up key on the way there.
  Task<Status> Reach(std::optional<std::string_view> key);
  Status CheckIsNew(const client::Row& row) const;
  // Asks for the values of `changes_`, and writes those that have come, or else `all` of them.
  Task<Status> WriteChanges(bool all = false);
  std::vector<Change> TakeChanges();
  Task<Fetched> Fetch(client::Client& client, std::vector<Change> changes);
  Task<Status> Write(Fetched fetched);
  Result<RowBatch> ToRows(std::span<const Change> changes, Bytes reply);
  void Add(const client::Row& row, RowBatch& batch);

  client::Client& client_;
  bool with_expiries_;
  Timestamp ts_;
  Timestamp last_ts_;
  TreeWriter& writer_;
  bool last_is_finished_;
  CopyCounts& counts_;
  client::ProgressBar& progress_;

  std::unique_ptr<RowCursor> old_rows_;
  std::deque<Change> changes_;  // In key order.
  size_t keys_per_fetch_ = 1;
  // A node works only so far ahead on one connection, so each fetch under way has its own.
  std::deque<client::Client> fetchers_;
  size_t turn_ = 0;
  Overlap<Fetched> fetches_;
};

}  // namespace varve
