#include "table/summary.h"

#include <algorithm>

#include "table/block_reader.h"

namespace varve {
namespace {

using Number = boost::endian::little_uint64_t;

void Put(std::string& numbers, Number number) {
  numbers.append(reinterpret_cast<const char*>(&number), sizeof(number));
}

uint64_t At(std::string_view numbers, size_t index) {
  return reinterpret_cast<const Number*>(numbers.data())[index];
}

}  // namespace

std::string RootTail(size_t summary_size) {
  std::string tail;
  if (summary_size > 0) Put(tail, summary_size);
  return tail;
}

Result<Piece> SummaryPiece(const TableInfo& table, const Block& root) {
  if (root.tail().empty()) return Piece{};
  const uint64_t end = root.offset(0);
  if (root.tail().size() != sizeof(Number) || end > table.size || At(root.tail(), 0) > end) {
    return DamagedBlock(RootPiece(table), "has no room for the summary that it names");
  }
  return TablePiece(table, end - At(root.tail(), 0), end);
}

Result<Summary> Summary::Of(const Piece& piece, const Block& block) {
  if (block.tail().size() != block.count() * sizeof(Number)) {
    return DamagedBlock(piece, "is not a summary");
  }
  return Summary(block);
}

size_t Summary::SectionOf(std::string_view key) const {
  return std::min(block_->LowerBound(key, Timestamp::Max()), sections() - 1);
}

Timestamp Summary::newest_ts(size_t section) const {
  return {static_cast<int64_t>(At(block_->tail(), section))};
}

void Section::Add(const RowView& row, bool starts_key) {
  oldest_ts = std::min(oldest_ts, row.ts);
  newest_ts = std::max(newest_ts, row.ts);
  if (starts_key && row.kind != RowKind::kDelete) all_deleted = false;
}

Task<Result<std::vector<Section>>> ReadSections(Storage storage, const TableInfo& table) {
  BlockReader reader(storage, {.lane = Lane::kBulk, .needs_tail = true});
  if (!reader.MoveTo(RootPiece(table))) CO_RETURN_IF_ERROR(co_await reader.Fetch(0));
  CO_ASSIGN_OR_RETURN(const Piece piece, SummaryPiece(table, reader.block()));
  if (piece.size == 0) co_return std::vector<Section>();
  if (!reader.MoveTo(piece)) CO_RETURN_IF_ERROR(co_await reader.Fetch(0));
  CO_ASSIGN_OR_RETURN(const Summary summary, Summary::Of(piece, reader.block()));

  std::vector<Section> sections(summary.sections());
  for (size_t i = 0; i < sections.size(); ++i) {
    sections[i] = {summary.oldest_ts(i), summary.newest_ts(i),
                   reader.block().kind(i) == RowKind::kDelete};
    summary.CopyLastKey(i, sections[i].last_key);
  }
  co_return sections;
}

void SummaryCheck::Add(const RowView& row) {
  if (stored_.empty()) return;
  if (found_.empty() ||
      (found_.size() < stored_.size() && row.key > stored_[found_.size() - 1].last_key)) {
    found_.emplace_back();
  }
  Section& section = found_.back();
  section.Add(row, /*starts_key=*/row.key != section.last_key);
  section.last_key = row.key;
}

void SummaryBuilder::Add(const RowView& row, bool starts_key, std::string_view previous_key) {
  if (starts_key && open_rows_ >= section_rows_) EndSection(previous_key);
  open_.Add(row, starts_key);
  ++open_rows_;
}

std::string SummaryBuilder::Finish(std::string_view last_key) && {
  if (entries_.count() == 0) return {};
  EndSection(last_key);
  return entries_.Finish(tail_);
}

void SummaryBuilder::EndSection(std::string_view last_key) {
  Put(tail_, open_.newest_ts.value);
  entries_.Add(last_key, open_.oldest_ts, open_.all_deleted ? RowKind::kDelete : RowKind::kInline,
               tail_.size());
  open_ = {};
  open_rows_ = 0;
}

}  // namespace varve
