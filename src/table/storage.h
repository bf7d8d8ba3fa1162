#pragma once

#include <atomic>

#include "base/types.h"
#include "cache/cache.h"
#include "store/place.h"
#include "store/store.h"

namespace varve {

class ReadAheadPool;

// A value this short is no larger than a pointer to it, and the leader must be able to read
// numbers.
inline constexpr size_t kNeverSeparatedBytes = 48;

// Sizes that trade one cost for another. Any positive values are correct, and the simulator draws
// extreme ones.
struct StorageTuning {
  size_t block_bytes = 4 * kKiB;
  size_t table_bytes = 32 * kMiB;
  // Values of this size and above go to blobs.
  size_t large_value_bytes = 4 * kKiB;
  size_t blob_bytes = 32 * kMiB;
  // With more blobs of under 1 MiB than this, some are repacked into large ones.
  size_t small_blobs = 50'000;
  // With more runs than this, some are merged.
  size_t runs = 8;
  // One step of compaction reads about this many bytes.
  size_t step_bytes = 512 * kMiB;
  // A tree of more bytes than this is stored as a chain of deltas, and not in its manifest.
  size_t manifest_bytes = 32 * kKiB;
  // A sweep looks for strays among about this many tables, and as many blobs, for each checkpoint.
  size_t listed_objects = 900;
  // A page of a scan ends once it holds this many bytes, or has stepped over this many rows.
  size_t page_bytes = 4 * kMiB;
  size_t page_steps = 200'000;
  // About the fewest rows that are worth skipping: a section of a table's summary has this many,
  // and so has a gap that a node remembers.
  size_t skip_rows = 512;

  // A scan looks for a way to skip each time it has stepped over this many rows for nothing.
  size_t skip_interval() const { return (skip_rows + 7) / 8; }

  // Whether a value of this size belongs in a blob.
  bool IsLarge(uint64_t size) const {
    return size > kNeverSeparatedBytes && size >= large_value_bytes;
  }
};

// What reading and writing tables and blobs needs. The store and the cache outlive every task.
struct Storage {
  Store* store = nullptr;
  Cache* cache = nullptr;
  ClusterId cluster;
  StorageTuning tuning;
  // Counts the reads and uploads of flushes and compactions, as a sign of life. May be null.
  std::atomic<uint64_t>* progress = nullptr;
  // If null, each page of a scan reads only for itself.
  ReadAheadPool* read_ahead = nullptr;
  std::optional<Site> site;
  std::optional<ClusterId> family;  // As in the cluster's Identity.

  // The id that the checksums of tables and blobs cover. All other objects' cover `cluster`.
  ClusterId sealer() const { return family.value_or(cluster); }

  void NoteProgress() const {
    if (progress != nullptr) ++*progress;
  }
};

}  // namespace varve
