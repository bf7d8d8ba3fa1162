#include "table/table_builder.h"

#include <algorithm>

#include "table/block.h"
#include "table/filter.h"

namespace varve {
namespace {

// With its share of the filter. It makes index blocks about as large as data blocks.
constexpr size_t kIndexEntryBytes = 32;

// A block ends before the row that would take it, with its header and reference count, past its
// size. In the cache it then takes one page. Blocks just over a page share the allocator's slabs,
// which a few hot ones keep resident.
constexpr size_t kBlockOverheadBytes = 128;

// Index entries have no kind, and a column of equal numbers takes no room.
constexpr RowKind kNoKind{};

}  // namespace

TableBuilder::TableBuilder(const Storage& storage, ObjectId id)
    : cluster_(storage.sealer()),
      block_bytes_(storage.tuning.block_bytes),
      table_bytes_(storage.tuning.table_bytes),
      info_{.id = id, .oldest_ts = Timestamp::Max()},
      summary_(storage.tuning.skip_rows) {}

void TableBuilder::Add(const RowView& row) {
  const int order = empty() ? 1 : row.key.compare(info_.last_key);
  INVARIANT(order > 0 || (order == 0 && row.ts < last_ts_), "rows come by key, then newest first");
  INVARIANT_LT(Timestamp{}, row.ts, "a row has a timestamp");

  const size_t grown = data_.head_bytes() + payloads_.size() + row.key.size() + row.payload.size();
  if (data_.count() > 0 && grown + kBlockOverheadBytes > block_bytes_) EndDataBlock();

  summary_.Add(row, /*starts_key=*/order != 0, info_.last_key);
  if (empty()) info_.first_key = row.key;
  if (order != 0) info_.last_key = row.key;
  last_ts_ = row.ts;
  info_.oldest_ts = std::min(info_.oldest_ts, row.ts);
  info_.newest_ts = std::max(info_.newest_ts, row.ts);
  ++info_.rows;
  if (row.kind == RowKind::kDelete) ++info_.deletes;

  payloads_.append(row.payload);
  data_.Add(row.key, row.ts, row.kind, payloads_.size());
}

uint64_t TableBuilder::estimated_size() const {
  const double shrinkage = placed_raw_bytes_ == 0 ? 1
                                                  : static_cast<double>(out_.size()) /
                                                        static_cast<double>(placed_raw_bytes_);
  const auto drafts = static_cast<uint64_t>(shrinkage * static_cast<double>(unplaced_raw_bytes_));
  return out_.size() + drafts + data_.head_bytes() + payloads_.size() + index_.head_bytes() +
         indexes_bytes_ + summary_.bytes() + hash_index_.estimated_size();
}

void TableBuilder::CompressDrafts() {
  for (DraftBlock& draft : TakeDrafts()) {
    draft.Compress();
    Place(draft);
  }
}

BuiltTable TableBuilder::Finish() && {
  INVARIANT(!empty(), "a table has rows");
  if (data_.count() > 0) EndDataBlock();
  CompressDrafts();
  INVARIANT_EQ(unplaced_raw_bytes_, 0U, "every draft has been given back");
  if (index_.count() > 0) EndIndexBlock();

  const std::string summary = std::move(summary_).Finish(info_.last_key);
  if (!summary.empty()) Append(summary);

  BlockBuilder root;
  root.Reset(out_.size());
  for (const PendingIndex& index : indexes_) {
    Append(index.block);
    root.Add(index.last_key, index.last_ts, kNoKind, out_.size());
  }
  if (const std::string hashes = hash_index_.Finish(); !hashes.empty()) Append(hashes);
  const std::string root_block = root.Finish(RootTail(summary.size()));
  Append(root_block);
  info_.root_size = root_block.size();
  info_.size = out_.size();
  return {std::move(info_), Bytes(std::move(out_))};
}

void TableBuilder::EndDataBlock() {
  drafts_.push_back({data_, payloads_, data_.head_bytes() + payloads_.size()});
  unplaced_raw_bytes_ += drafts_.back().raw_size;
  data_.Reset();
  payloads_.clear();
}

void TableBuilder::Place(const DraftBlock& compressed) {
  // A table that has come this far will probably fill, and growing by doubling would copy it.
  if (out_.size() > table_bytes_ / 32) out_.reserve(table_bytes_ + (table_bytes_ / 8));
  Append(compressed.bytes);
  unplaced_raw_bytes_ -= compressed.raw_size;
  placed_raw_bytes_ += compressed.raw_size;

  const BlockBuilder& entries = compressed.entries;
  hash_index_.AddBlock(entries, out_.size());
  for (size_t entry = 0; entry < entries.count(); ++entry) {
    const uint64_t hash = KeyHash(entries.Key(entry));
    if (key_hashes_.empty() || key_hashes_.back() != hash) key_hashes_.push_back(hash);
  }
  index_.Add(entries.Key(entries.count() - 1), entries.last_ts(), kNoKind, out_.size());
  if (index_.count() > std::max<size_t>(1, block_bytes_ / kIndexEntryBytes)) EndIndexBlock();
}

void TableBuilder::EndIndexBlock() {
  indexes_.push_back({std::string(index_.Key(index_.count() - 1)), index_.last_ts(),
                      index_.Finish(BuildFilter(key_hashes_))});
  indexes_bytes_ += indexes_.back().block.size();
  index_.Reset(out_.size());
  key_hashes_.clear();
}

void TableBuilder::Append(std::string_view block) {
  const size_t offset = out_.size();
  out_.append(block);
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&out_[offset]),
                                  BlockChecksum(cluster_, info_.id, offset, block));
}

}  // namespace varve
