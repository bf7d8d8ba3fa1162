#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "cache/cache.h"
#include "table/row.h"
#include "table/table_info.h"

namespace varve {

// The search for a key's newest row at or before a timestamp, deletes included. It does no I/O: the
// caller feeds it the blocks that it wants, so blocks that are in memory cost no coroutine.
class Lookup {
 public:
  // The key must outlive the lookup.
  Lookup(std::string_view key, Timestamp at);

  std::string_view key() const { return key_; }
  uint64_t hash() const { return key_hash_; }
  Timestamp at() const { return at_; }

  // Begins to search a run: tables in key order that do not overlap.
  void Start(std::span<const TableInfo> tables);

  // The next block to read. Unset once the search of this run is over.
  const std::optional<Piece>& wanted() const { return wanted_; }
  // Takes the wanted block, as Block::Decode gave it. Fails with kCorrupt.
  Status Feed(std::string_view decoded);

  // Its payload lies in the last block.
  const std::optional<RowView>& found() const { return found_; }

 private:
  enum class Level : uint8_t { kRoot, kIndex, kData };

  std::string_view key_;
  uint64_t key_hash_;
  Timestamp at_;
  const TableInfo* table_ = nullptr;
  Level level_ = Level::kRoot;
  std::optional<Piece> wanted_;
  std::optional<RowView> found_;
};

}  // namespace varve
