#include "table/read_ahead.h"

#include <algorithm>

#include "base/hooks.h"
#include "table/block.h"

namespace varve {
namespace {

// How long a scan that has gone on before keeps its room against others.
constexpr Duration kPatience = 2s;
// A page that was charged less is quick to start again, and one that was charged more had a huge
// value, which says nothing about the next.
constexpr size_t kLeastExpectedCharge = 1 * kMiB;
constexpr size_t kMostExpectedCharge = 16 * kMiB;

}  // namespace

std::unique_ptr<ReadAhead> ReadAhead::After(const Storage& storage,
                                            std::optional<std::string_view> key, bool reverse) {
  std::unique_ptr<ReadAhead> scan =
      key && storage.read_ahead != nullptr ? storage.read_ahead->Resume(*key, reverse) : nullptr;
  if (!scan) return std::make_unique<ReadAhead>(reverse);
  REACHED("scan.resumed");
  scan->resumed_ = true;
  return scan;
}

void ReadAhead::HandOn(const Storage& storage, std::string_view key,
                       std::unique_ptr<ReadAhead> scan) {
  if (storage.read_ahead == nullptr) return;
  scan->streams_.remove_if([](Stream& stream) { return !std::exchange(stream.in_use, false); });
  for (Stream& stream : scan->streams_) {
    if (stream.windows.Settle(*storage.read_ahead)) continue;
    REACHED("scan.no_room_to_read_ahead");
    stream.windows.DropBytes();
  }
  scan->next_tables_.remove_if([](NextTable& next) { return !std::exchange(next.in_use, false); });
  const bool has_news = !scan->streams_.empty() || scan->values_.lead_bytes() > 0 ||
                        scan->page_charge_ >= kLeastExpectedCharge;
  if (!scan->resumed_ && !has_news) return;
  scan->last_key_ = key;
  // Most first pages have no second.
  const Instant safe_until = scan->resumed_ ? Now() + kPatience : kLongAgo;
  storage.read_ahead->Park(std::move(scan), safe_until);
}

void ReadAhead::PutBack(const Storage& storage, std::unique_ptr<ReadAhead> scan) {
  storage.read_ahead->Park(std::move(scan), Now() + kPatience);
}

void ReadAhead::DropBytes() {
  values_.DropBytes();
  for (Stream& stream : streams_) stream.windows.DropBytes();
}

size_t ReadAhead::ExpectedCharge(size_t rows) const {
  return rows >= page_rows_ ? page_charge_ : page_charge_ * rows / page_rows_;
}

void ReadAhead::NotePage(size_t rows, size_t charge) {
  page_rows_ = rows;
  page_charge_ = std::min(charge, kMostExpectedCharge);
}

void ReadAhead::NoteInUse(ObjectId table) {
  KeepStreamsOf(table);
  for (NextTable& next : next_tables_) {
    if (next.after != table) continue;
    next.in_use = true;
    KeepStreamsOf(next.root.piece().object);
  }
}

void ReadAhead::KeepStreamsOf(ObjectId table) {
  for (Stream& stream : streams_) stream.in_use |= stream.windows.table() == table;
}

WindowStream* ReadAhead::Find(ObjectId table, Blocks blocks) {
  for (Stream& stream : streams_) {
    if (stream.windows.table() == table && stream.blocks == blocks) return &stream.windows;
  }
  return nullptr;
}

WindowStream& ReadAhead::AddStream(Blocks blocks) {
  return streams_.emplace_back(WindowStream(reverse_), blocks).windows;
}

Task<> ReadAhead::Approach(const Storage& storage, const WindowStream& data, const TableInfo& next,
                           uint64_t window_bytes) {
  const Piece piece = RootPiece(next);
  auto opening = std::ranges::find_if(
      next_tables_, [&](const NextTable& known) { return known.root.piece().object == next.id; });
  if (opening == next_tables_.end()) {
    opening = next_tables_.emplace(opening, data.table(), piece,
                                   storage.cache->Load(piece, Block::Decode));
  }
  if (!data.exhausted() || !opening->root.ready() || std::exchange(opening->primed, true))
    co_return;
  const Result<Bytes> decoded = co_await opening->root.Wait();
  if (!decoded.ok()) co_return;  // The cursor tries again when it gets there.

  REACHED("scan.next_table_primed");
  const Block root = Block::Of(decoded->view());
  const uint64_t index_end = std::min(root.offset(root.count()), next.size);
  const uint64_t index_begin = std::min(root.offset(0), index_end);
  const auto prime = [&](Blocks blocks, uint64_t begin, uint64_t end, uint64_t lead_bytes) {
    if (Find(next.id, blocks) != nullptr) return;
    AddStream(blocks).Prime(storage, TablePiece(next, begin, end), lead_bytes, window_bytes);
  };
  prime(Blocks::kData, 0, index_begin, data.lead_bytes());
  // A scan that has the index in memory will not ask for it.
  const size_t first = reverse_ ? root.count() - 1 : 0;
  if (!storage.cache->Find(TablePiece(next, root.offset(first), root.offset(first + 1)))) {
    prime(Blocks::kIndex, index_begin, index_end, window_bytes);
  }
}

}  // namespace varve
