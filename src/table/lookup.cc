#include "table/lookup.h"

#include <utility>

#include "base/hooks.h"
#include "base/prefetch.h"
#include "table/filter.h"

namespace varve {

Lookup::Lookup(std::string_view key, Timestamp at)
    : key_head_(OpenRun::HeadOf(key)), key_(key), key_hash_(KeyHash(key)), at_(at) {}

const OpenTable* Lookup::Choose(const OpenRun& run) const {
  const OpenTable* table = run.Choose(key_, key_head_, at_);
  if (table == nullptr || table->oldest_ts() > at_) return nullptr;
  if (const HashIndex* index = table->index(); index != nullptr && !index->empty()) {
    index->Prefetch(key_hash_);
  }
  return table;
}

void Lookup::Start(const OpenTable& table) {
  table_ = &table.info();
  level_ = Level::kNone;
  bounds_ = nullptr;
  if (const HashIndex* index = table.index(); index != nullptr && !index->empty()) {
    const HashIndex::Lead lead = index->Find(key_hash_);
    if (!lead.possible) return;
    // Which block of a long history has the row of the past is for the tree to say.
    if (lead.bounds != nullptr && (!lead.continues || table_->newest_ts <= at_)) {
      REACHED("table.hash_led_to_block");
      Prefetch(lead.bounds, 2 * sizeof(*lead.bounds));
      Prefetch(&table_->id, sizeof(table_->id) + sizeof(table_->size));
      bounds_ = lead.bounds;
      level_ = Level::kData;
      return;
    }
    REACHED("table.hash_left_to_tree");
  }
  if (key_ < table_->first_key) return;
  piece_ = RootPiece(*table_);
  level_ = Level::kRoot;
}

Status Lookup::Feed(Block block, std::span<char> scratch) {
  INVARIANT(wants_block(), "a lookup is fed only what it wants");
  const Piece piece = wanted();
  const Level level = std::exchange(level_, Level::kNone);
  if (level == Level::kIndex && !FilterMayContain(block.tail(), key_hash_)) return kOk;
  if (level == Level::kData && !block.holds_rows())
    return DamagedBlock(piece, "is not a data block");

  if (level != Level::kRoot) block.PrefetchEntries();
  const size_t entry = block.LowerBound(key_, at_);
  if (entry == block.count()) {
    // Only an index block promises that the block goes on as far as the row.
    if (level == Level::kRoot || bounds_ != nullptr) return kOk;
    return DamagedBlock(piece, "ends before its index says");
  }
  if (level != Level::kData) {
    ASSIGN_OR_RETURN(piece_, ChildPiece(*table_, block, entry));
    level_ = level == Level::kRoot ? Level::kIndex : Level::kData;
  } else if (block.HasKey(entry, key_)) {
    RETURN_IF_ERROR(block.InflateThrough(piece, entry, scratch));
    found_ = RowView{key_, block.ts(entry), block.kind(entry), block.Payload(entry)};
  }
  return kOk;
}

}  // namespace varve
