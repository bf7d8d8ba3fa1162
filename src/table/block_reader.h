#pragma once

#include <span>
#include <string>

#include "base/read_budget.h"
#include "cache/memory/memory_cache.h"
#include "table/block.h"
#include "table/storage.h"

namespace varve {

// Holds one block at a time for a cursor, and reads ahead for the blocks next to it. What it reads
// ahead stays out of the memory cache, so a long scan leaves the hot set alone.
class BlockReader {
 public:
  struct Options {
    Lane lane = Lane::kClient;
    // The size of the first read. Zero never reads ahead.
    size_t read_ahead_bytes = 0;
    bool reverse = false;
    bool needs_tail = false;
    ReadBudget::Reservation* reservation = nullptr;  // If set, it is charged for reading ahead.
  };

  static constexpr size_t kExpectedBlocks = MemoryCache::kHops + 1;

  BlockReader(const Storage& storage, Options options)
      : cache_(*storage.cache), cluster_(storage.cluster), options_(options) {}

  // Moves to the block at `piece`. False if that takes a Fetch.
  bool MoveTo(const Piece& piece);

  // Moves to the block that MoveTo last refused. It reads ahead no further than byte `limit`.
  Task<Status> Fetch(uint64_t limit);

  // A hint, at each move, of the blocks that come next, nearest first. Where they are in memory, it
  // has each in the processor's cache by its turn.
  void Expect(std::span<const Piece> pieces) const;

  const Piece& piece() const { return piece_; }
  const Block& block() const { return block_; }

 private:
  Piece ReadAheadPiece(uint64_t limit) const;
  Status ChargeForWindow(uint64_t bytes);
  Status TakeFromWindow();
  void TakeDecoded(Bytes decoded);

  Cache& cache_;
  ClusterId cluster_;
  Options options_;
  uint64_t fetched_bytes_ = 0;
  uint64_t largest_window_bytes_ = 0;

  Piece piece_;
  Block block_;  // Points into the three below.
  Bytes decoded_;
  Bytes window_;
  std::string inflated_;
  Piece window_piece_;
};

}  // namespace varve
