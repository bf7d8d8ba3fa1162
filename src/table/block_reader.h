#pragma once

#include <span>
#include <string>

#include "base/read_budget.h"
#include "cache/memory/memory_cache.h"
#include "table/block.h"
#include "table/read_ahead.h"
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
    // If set, the reader goes on with the windows that the scan's last page left there.
    ReadAhead* scan = nullptr;
    ReadAhead::Blocks blocks = ReadAhead::Blocks::kData;
    uint64_t lead_bytes = 0;  // As in TableReadOptions.
  };

  static constexpr size_t kExpectedBlocks = MemoryCache::kHops + 1;

  // `storage` must outlive it.
  BlockReader(const Storage& storage, Options options) : storage_(storage), options_(options) {}

  // Moves to the block at `piece`. False if that takes a Fetch.
  bool MoveTo(const Piece& piece);

  // Moves to the block that MoveTo last refused. It reads ahead no further than byte `limit`.
  Task<Status> Fetch(uint64_t limit);

  // A hint, after each Fetch, of the table that is wanted after this one.
  Task<> Approach(const TableInfo& next);

  // A hint, at each move, of the blocks that come next, nearest first. Where they are in memory, it
  // has each in the processor's cache by its turn.
  void Expect(std::span<const Piece> pieces) const;

  const Piece& piece() const { return piece_; }
  const Block& block() const { return block_; }

 private:
  bool in_long_scan() const { return options_.scan != nullptr && options_.scan->resumed(); }
  WindowStream::Options PlanRead(uint64_t limit);
  uint64_t RestOfPage() const;
  uint64_t ScanWindowBytes() const;
  WindowStream& ChooseStream();
  Status ChargeForWindow(uint64_t bytes);
  Status TakeFromWindow();
  void TakeDecoded(Bytes decoded);

  const Storage& storage_;
  Options options_;
  uint64_t fetched_bytes_ = 0;
  uint64_t passed_bytes_ = 0;     // Of the blocks that it has moved to,
  uint64_t last_page_bytes_ = 0;  // and the same for the scan's last page.
  uint64_t charged_bytes_ = 0;
  WindowStream own_stream_{options_.reverse};
  WindowStream* stream_ = nullptr;  // That one, or one of the scan's.

  Piece piece_;
  Block block_;  // Points into the three below.
  Bytes decoded_;
  Window window_;
  std::string inflated_;
};

}  // namespace varve
