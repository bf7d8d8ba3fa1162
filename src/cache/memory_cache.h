#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "cache/piece_key.h"
#include "cache/s3_fifo.h"

namespace varve {

// Pieces in memory, within a budget that covers the bookkeeping and the allocator's rounding too.
// Any thread may call.
//
// Pieces live in locked shards. Each thread also has a front: a small table of the hot pieces that
// it reads, each behind a reference count of the thread's own. A hit there writes to no cache line
// that another thread uses. Eviction clears the fronts, so they keep nothing else alive.
class MemoryCache {
 public:
  explicit MemoryCache(size_t budget_bytes);

  std::optional<Bytes> Find(const PieceKey& key);
  // `buffer_bytes` is the size of the allocation that `bytes` keeps alive.
  void Add(const PieceKey& key, const Bytes& bytes, size_t buffer_bytes);

  size_t bytes() const;

 private:
  static constexpr size_t kFronts = 32;

  struct Entry : S3Fifo::Item {
    const PieceKey* key = nullptr;
    Bytes bytes;
    uint32_t fronts = 0;  // A bit for each front that may hold it.
  };

  struct alignas(64) Shard {
    explicit Shard(size_t expected_pieces) : policy(expected_pieces) {}

    mutable std::mutex mutex;  // Taken before a front's.
    absl::node_hash_map<PieceKey, Entry, PieceKey::Hash> entries;
    S3Fifo policy;
  };

  struct Shortcut {
    uint64_t hash = 0;
    Entry* entry = nullptr;
    Bytes bytes;
    bool used = false;
  };

  struct alignas(64) Front {
    std::mutex mutex;  // Other threads take it only to evict.
    std::vector<Shortcut> shortcuts;
  };

  static size_t ThreadFront();

  std::optional<Bytes> FindInFront(const PieceKey& key);
  void AddToFront(Entry& entry);
  void EvictOne(Shard& shard);

  const size_t shortcuts_per_front_;
  size_t shard_budget_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::array<Front, kFronts> fronts_;
};

}  // namespace varve
