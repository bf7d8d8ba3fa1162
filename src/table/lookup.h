#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "cache/cache.h"
#include "table/block.h"
#include "table/open_run.h"
#include "table/row.h"

namespace varve {

// The search of a run for a key's newest row at or before a timestamp, deletes included. It does no
// I/O: the caller feeds it the blocks that it wants. That is one data block or none if the table's
// hash index is loaded, and otherwise at most one block of each level.
class Lookup {
 public:
  // The key must outlive the lookup.
  Lookup(std::string_view key, Timestamp at);

  std::string_view key() const { return key_; }
  uint64_t hash() const { return key_hash_; }
  Timestamp at() const { return at_; }

  // The run's one table that may have the row, or null. It prefetches what Start will need of it.
  const OpenTable* Choose(const OpenRun& run) const;
  // Begins to search a table that Choose gave.
  void Start(const OpenTable& table);

  // False once the search of this table is over.
  bool wants_block() const { return level_ != Level::kNone; }
  bool wants_rows() const { return level_ == Level::kData; }
  Piece wanted() const {
    return bounds_ == nullptr ? piece_ : TablePiece(*table_, bounds_[0], bounds_[1]);
  }
  // Takes the wanted block, with its tail inflated. A data block's need not be, if `scratch` has
  // room for it. Fails with kCorrupt.
  Status Feed(Block block, std::span<char> scratch = {});

  // Its payload lies in the last block, or in the scratch.
  const std::optional<RowView>& found() const { return found_; }

 private:
  enum class Level : uint8_t { kNone, kRoot, kIndex, kData };

  OpenRun::KeyHead key_head_;
  std::string_view key_;
  uint64_t key_hash_;
  Timestamp at_;
  const TableInfo* table_ = nullptr;
  Level level_ = Level::kNone;
  // The wanted block, as a hash index or the tree gave it. The bounds are being prefetched, so they
  // are read as late as can be.
  const HashIndex::Word* bounds_ = nullptr;
  Piece piece_;
  std::optional<RowView> found_;
};

}  // namespace varve
