// Writing and reading a tree with no cluster running, by the same code that a node uses.
#pragma once

#include <memory>
#include <vector>

#include "layers/snapshot.h"
#include "leader/tree_edit.h"

namespace varve {

// A store, with the small cache that reading its tables needs.
class OfflineStorage {
 public:
  OfflineStorage(Store& store, ClusterId cluster)
      : cache_(*Cache::Open(store, cluster, {.memory_bytes = 64 * kMiB})),
        storage_{&store, cache_.get(), cluster} {}

  const Storage& get() const { return storage_; }

 private:
  std::unique_ptr<Cache> cache_;
  Storage storage_;
};

// Adds rows to a tree, in bounded memory. It writes tables and blobs, but no manifest.
class TreeWriter {
 public:
  // `manifest` has the tree to begin with, and all else as it is to be at the end. Uploads are made
  // under its `closed_job_ticket`.
  TreeWriter(const Storage& storage, Manifest manifest)
      : checkpoint_(std::make_shared<const Checkpoint>(storage, std::move(manifest))) {}

  // Copies the row, which must be newer than the key's other rows. Values of any size are inline.
  void Add(const RowView& row) { generation_->Add(Space::kRows, row); }
  // Call between batches of rows.
  Task<Status> FlushIfFull();
  Task<Result<std::shared_ptr<const Checkpoint>>> Finish();

 private:
  Task<Status> FlushAndCompact();
  void Apply(const TreeEdit& edit);

  std::shared_ptr<const Checkpoint> checkpoint_;
  std::shared_ptr<Generation> generation_ = std::make_shared<Generation>(Timestamp{});
};

// A checkpoint's rows at one timestamp, from its horizon to its cut, in key order.
class TreeScan {
 public:
  TreeScan(std::shared_ptr<const Checkpoint> checkpoint, Timestamp ts, bool keys_only);

  bool done() const { return done_; }
  // The next page, which may be empty.
  Task<Result<std::vector<PageRow>>> Next();

 private:
  Snapshot snapshot_;
  RangeQuery query_;
  bool done_ = false;
};

}  // namespace varve
