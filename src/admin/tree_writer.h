#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/async.h"
#include "compaction/tree_edit.h"
#include "layers/arena.h"
#include "layers/checkpoint.h"
#include "net/event_loop.h"
#include "table/row.h"

namespace varve {

// Rows, with the memory that they point to. Values of any size are inline.
struct RowBatch {
  // Both give bytes that last as long as the batch.
  std::string_view Copy(std::string_view bytes) const;
  std::string_view Keep(Bytes bytes) { return kept.emplace_back(std::move(bytes)).view(); }

  std::vector<RowView> rows;
  std::unique_ptr<Arena> copies = std::make_unique<Arena>();
  std::vector<Bytes> kept;
};

// Adds one run to a tree with no cluster running, in bounded memory. It builds tables and blobs on
// a thread of its own while the caller gets the next rows. It writes no manifest.
class TreeWriter {
 public:
  // `manifest` has the tree to begin with, and all else as it is to be at the end. Uploads are made
  // under its `closed_job_ticket`.
  TreeWriter(const Storage& storage, Manifest manifest, Space space = Space::kRows);

  // Waits for room. Keys must rise from row to row, and each row must be newer than its key's rows
  // in the tree.
  Future<Status> Add(RowBatch batch);
  Future<Result<std::shared_ptr<const Checkpoint>>> Finish(bool compacts = true);

 private:
  class Cursor;

  Task<Status> Enqueue(RowBatch batch);
  Task<Result<std::shared_ptr<const Checkpoint>>> Finished(bool compacts);
  Task<> WriteRun();
  Status Apply(const Result<TreeEdit>& edit);

  const Space space_;
  // These belong to `thread_`.
  std::shared_ptr<const Checkpoint> checkpoint_;
  std::deque<RowBatch> queue_;
  bool finishing_ = false;
  std::optional<Status> written_;
  Signal changed_;

  EventLoop thread_;
};

}  // namespace varve
