#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "cache/pieces/piece_key.h"
#include "cache/pieces/s3_fifo.h"

namespace varve {

// Pieces in memory, within a budget that covers the bookkeeping and the allocator's rounding too.
// Any thread may call.
//
// Pieces hang in chains from a table of fixed size. A writer locks the chain's shard. A reader
// locks only a mutex of its own thread's, called a gate, so a hit writes to no cache line that
// another thread uses. An evicted piece is freed once every gate has been seen unlocked, since no
// reader can then still be using it.
class MemoryCache {
 public:
  // Keeps all that it finds alive. It must not wait, and its thread may make no other call to the
  // cache meanwhile.
  class Reader {
   public:
    explicit Reader(MemoryCache& cache);
    ~Reader();

    // Null if the piece is not in memory.
    const Bytes* Find(const PieceKey& key);
    // A hint that the piece will be wanted. Give it for each hop in turn, with other work between.
    void Prefetch(const PieceKey& key, int hop) const;
    // The hint that follows the last hop. It fetches the start of the piece, and its count.
    void PrefetchBytes(const PieceKey& key, size_t most) const;

   private:
    const MemoryCache& cache_;
    const std::lock_guard<std::mutex> gate_;
    uint64_t hits_ = 0;
  };

  // How many pointers lead to a piece, each of which may miss the processor's cache.
  static constexpr int kHops = 2;

  explicit MemoryCache(size_t budget_bytes);
  ~MemoryCache();

  std::optional<Bytes> Find(const PieceKey& key);
  // `buffer_bytes` is the size of the allocation that `bytes` keeps alive.
  void Add(const PieceKey& key, const Bytes& bytes, size_t buffer_bytes);
  // Frees the pieces that are `unwanted`. It looks at all of them.
  void Drop(absl::FunctionRef<bool(const PieceKey&)> unwanted);
  // Whether the last miss near this key's place was of this key. It notes this one.
  bool MissedBefore(const PieceKey& key);

  // Takes bytes out of the budget for as long as the result lives, which may be longer than the
  // cache, and evicts to make room. Null if that would leave less than a quarter for pieces.
  std::shared_ptr<const void> SetAside(size_t bytes);

  size_t budget_bytes() const { return shard_budget_ * shards_.size(); }
  // With what is set aside.
  size_t bytes() const;

 private:
  static constexpr size_t kGates = 64;

  struct Entry;
  using Link = std::atomic<Entry*>;

  struct Entry : S3Fifo::Item {
    Entry(const PieceKey& piece, Bytes contents, Entry* successor)
        : next(successor), key(piece), bytes(std::move(contents)) {}

    Link next;
    const PieceKey key;
    const Bytes bytes;
  };

  struct Chain {
    Link first;
    std::atomic<uint64_t> last_miss;  // Its hash.
  };

  struct alignas(64) Shard {
    explicit Shard(size_t expected_pieces) : policy(expected_pieces) {}

    mutable std::mutex mutex;  // Taken before a gate.
    S3Fifo policy;
    std::vector<std::unique_ptr<Entry>> evicted;  // Readers may still be in these.
    size_t evicted_charge = 0;
  };

  struct alignas(64) Gate {
    std::mutex mutex;
  };

  static size_t ThreadGate();

  size_t ChainOf(const PieceKey& key) const { return key.Place(chains_.size()); }
  Entry* EntryOf(const PieceKey& key) const;
  size_t ShardRoom() const { return shard_budget_ - (*aside_bytes_ / shards_.size()); }
  void EvictDownTo(Shard& shard, size_t charge);
  // The policy must have let go of it.
  void Unlink(Shard& shard, Entry& entry);
  void FreeEvicted(Shard& shard, bool all = false);

  size_t shard_budget_;
  const std::shared_ptr<std::atomic<size_t>> aside_bytes_ = std::make_shared<std::atomic<size_t>>();
  std::vector<Chain> chains_;  // They own their entries.
  std::vector<std::unique_ptr<Shard>> shards_;
  std::array<Gate, kGates> gates_;
};

}  // namespace varve
