// A table's summary divides its rows into sections, and says when each was written. It lets a scan
// pass a section without reading it. Lookups never touch it.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "table/block.h"
#include "table/block_builder.h"
#include "table/storage.h"

namespace varve {

// A summary lies just before the first index block, and the root's tail holds its size.
std::string RootTail(size_t summary_size);
// Its size is zero if the table has none. Fails with kCorrupt.
Result<Piece> SummaryPiece(const TableInfo& table, const Block& root);

// Reads a summary's block, which must outlive it.
class Summary {
 public:
  // Fails with kCorrupt.
  static Result<Summary> Of(const Piece& piece, const Block& block);

  size_t sections() const { return block_->count(); }
  // The section where `key` belongs, or else the last.
  size_t SectionOf(std::string_view key) const;
  void CopyLastKey(size_t section, std::string& key) const { block_->CopyKey(section, key); }
  Timestamp oldest_ts(size_t section) const { return block_->ts(section); }
  Timestamp newest_ts(size_t section) const;

 private:
  explicit Summary(const Block& block) : block_(&block) {}

  const Block* block_;
};

// What a summary says of one section.
struct Section {
  friend bool operator==(const Section&, const Section&) = default;

  // Takes the section's rows in order. It leaves `last_key` alone.
  void Add(const RowView& row, bool starts_key);

  Timestamp oldest_ts = Timestamp::Max();
  Timestamp newest_ts;
  // Whether the newest row of each of its keys is a delete.
  bool all_deleted = true;
  std::string last_key;
};

// All of a table's summary, past the memory cache. Empty if it has none. Fails as a cursor does.
Task<Result<std::vector<Section>>> ReadSections(Storage storage, const TableInfo& table);

// Compares a summary with its table's rows.
class SummaryCheck {
 public:
  explicit SummaryCheck(std::vector<Section> stored) : stored_(std::move(stored)) {}

  // Takes all the rows in order.
  void Add(const RowView& row);
  bool Passed() const { return found_ == stored_; }

 private:
  std::vector<Section> stored_;
  std::vector<Section> found_;
};

class SummaryBuilder {
 public:
  explicit SummaryBuilder(size_t section_rows) : section_rows_(section_rows) {}

  // `previous_key` is that of the row before. The first row has none, and starts a key.
  void Add(const RowView& row, bool starts_key, std::string_view previous_key);
  size_t bytes() const { return entries_.head_bytes() + tail_.size(); }
  // The block, with room for its checksum. Empty if the table is too short to need one.
  std::string Finish(std::string_view last_key) &&;

 private:
  void EndSection(std::string_view last_key);

  size_t section_rows_;
  BlockBuilder entries_;
  std::string tail_;
  Section open_;
  size_t open_rows_ = 0;
};

}  // namespace varve
