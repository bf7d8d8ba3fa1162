#include "table/lookup.h"

#include <algorithm>
#include <utility>

#include "table/block.h"
#include "table/filter.h"

namespace varve {

Lookup::Lookup(std::string_view key, Timestamp at) : key_(key), key_hash_(KeyHash(key)), at_(at) {}

void Lookup::Start(std::span<const TableInfo> tables) {
  wanted_.reset();
  const auto table = std::ranges::partition_point(
      tables, [this](const TableInfo& candidate) { return EndsBefore(candidate, key_, at_); });
  if (table == tables.end() || table->oldest_ts > at_ || key_ < table->first_key) return;
  table_ = &*table;
  level_ = Level::kRoot;
  wanted_ = RootPiece(*table);
}

Status Lookup::Feed(std::string_view decoded) {
  INVARIANT(wanted_, "a lookup is fed only what it wants");
  const Piece piece = *wanted_;
  wanted_.reset();
  const Block block = Block::Of(decoded);
  if (level_ == Level::kIndex && !FilterMayContain(block.tail(), key_hash_)) return kOk;

  if (level_ != Level::kRoot) block.PrefetchEntries();
  const size_t entry = block.LowerBound(key_, at_);
  if (entry == block.count()) {
    if (level_ == Level::kRoot) return kOk;
    return DamagedBlock(piece, "ends before its index says");
  }
  if (level_ != Level::kData) {
    level_ = level_ == Level::kRoot ? Level::kIndex : Level::kData;
    ASSIGN_OR_RETURN(wanted_, ChildPiece(*table_, block, entry));
    return kOk;
  }
  if (!block.holds_rows()) return DamagedBlock(piece, "is not a data block");
  if (block.HasKey(entry, key_)) {
    found_ = RowView{key_, block.ts(entry), block.kind(entry), block.Payload(entry)};
  }
  return kOk;
}

}  // namespace varve
