#pragma once

#include <string>
#include <utility>
#include <vector>

#include "table/block_builder.h"
#include "table/hash_index.h"
#include "table/row.h"
#include "table/storage.h"
#include "table/summary.h"
#include "table/table_info.h"

namespace varve {

struct BuiltTable {
  TableInfo info;
  // To be stored as ObjectName(ObjectKind::kTable, info.id).
  Bytes bytes;
};

// A data block before it has a place in its table. Compressing it is most of a table's cost, and
// any thread may do that.
struct DraftBlock {
  void Compress() { bytes = entries.Finish(bytes); }

  BlockBuilder entries;
  std::string bytes;  // The payloads, and after Compress the whole block.
  size_t raw_size = 0;
};

// Builds one table in memory. It does no I/O.
class TableBuilder {
 public:
  TableBuilder(const Storage& storage, ObjectId id);

  // Copies the row. Rows must come by key, then newest first, with timestamps above zero.
  void Add(const RowView& row);

  bool empty() const { return info_.rows == 0; }
  // The key of the last row added.
  const std::string& last_key() const { return info_.last_key; }
  // About the size that the table would have if it ended here.
  uint64_t estimated_size() const;

  // The blocks that have filled since the last call. Compress each, and give them all back in
  // order.
  std::vector<DraftBlock> TakeDrafts() { return std::exchange(drafts_, {}); }
  void Place(const DraftBlock& compressed);
  // Does all that here.
  void CompressDrafts();

  // Needs at least one row, and every draft that was taken. It compresses the rest itself.
  BuiltTable Finish() &&;

 private:
  // An index block whose place in the table is not yet known.
  struct PendingIndex {
    std::string last_key;
    Timestamp last_ts;
    std::string block;
  };

  void EndDataBlock();
  void EndIndexBlock();
  void Append(std::string_view block);

  ClusterId cluster_;
  size_t block_bytes_;
  size_t table_bytes_;
  TableInfo info_;
  Timestamp last_ts_;
  std::string out_;

  BlockBuilder data_;
  std::string payloads_;
  std::vector<DraftBlock> drafts_;
  uint64_t unplaced_raw_bytes_ = 0;
  uint64_t placed_raw_bytes_ = 0;
  BlockBuilder index_;
  std::vector<uint64_t> key_hashes_;  // Of the keys under `index_`.
  std::vector<PendingIndex> indexes_;
  size_t indexes_bytes_ = 0;
  SummaryBuilder summary_;
  HashIndexBuilder hash_index_{info_.id};
};

}  // namespace varve
