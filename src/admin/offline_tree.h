// Reading a tree with no cluster running, by the same code that a node uses.
#pragma once

#include <memory>

#include "layers/checkpoint.h"
#include "table/row_cursor.h"

namespace varve {

// A tool reads large values in batches of this size, and this many at a time.
inline constexpr size_t kValueBatchBytes = 8 * kMiB;
inline constexpr size_t kValueBatchesAtOnce = 8;

// For a store that a tool only reads. A node sends fewer bulk gets while they queue, to spare its
// log.
inline constexpr size_t kToolGetsAtOnce = 64;

// A store, with the small cache that reading its tables needs.
class OfflineStorage {
 public:
  OfflineStorage(Store& store, ClusterId cluster, std::optional<ClusterId> family = {})
      : cache_(*Cache::Open(store, cluster, {.memory_bytes = 64 * kMiB, .family = family})),
        storage_{.store = &store, .cache = cache_.get(), .cluster = cluster, .family = family} {
    // A leader's sweeps list the store by turns. A backup's are too few for that.
    storage_.tuning.listed_objects = INT64_MAX;
  }

  const Storage& get() const { return storage_; }

 private:
  std::unique_ptr<Cache> cache_;
  Storage storage_;
};

// The row of each key that is present at `ts`, which lies from the checkpoint's horizon to its cut.
// The checkpoint must outlive the cursor.
std::unique_ptr<RowCursor> NewStateCursor(const Checkpoint& checkpoint, Timestamp ts,
                                          bool keys_only, const CursorStart& start = {});
// The same, with the rows that have expired by then and are not yet deleted.
std::unique_ptr<RowCursor> NewStoredCursor(const Checkpoint& checkpoint, Timestamp ts,
                                           bool keys_only, const CursorStart& start = {});

}  // namespace varve
