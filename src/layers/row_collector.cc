#include "layers/row_collector.h"

#include <algorithm>

namespace varve {
namespace {

// Chunks grow with the page, so that little of them is unused.
constexpr size_t kLeastChunkBytes = 2 * kKiB;
constexpr size_t kMostChunkBytes = 255 * kKiB;  // With its count, it fills a class of jemalloc's.

}  // namespace

void RowCollector::Add(const RowView& row) {
  const std::string_view value = keys_only_ ? std::string_view() : row.body();
  Begin(row, value.size(), value.size());
  page_.rows.back().value = Copy(value);
  End(row);
}

void RowCollector::Add(const RowView& row, const BlobPointer& large) {
  const size_t head_bytes = Begin(row, large.value_size, 0);
  EndPiece();
  pointers_.push_back(large);
  places_.push_back({page_.rows.size() - 1, page_.pieces.size(), head_bytes});
  page_.pieces.emplace_back();
  End(row);
}

Task<Result<bool>> RowCollector::Finish(const Storage& storage, ValueStream& values,
                                        std::span<const BlobPointer> upcoming, Instant ask_until) {
  EndPiece();
  CO_ASSIGN_OR_RETURN(std::vector<Bytes> large,
                      co_await values.Read(storage, pointers_, upcoming, ask_until));
  for (size_t i = 0; i < large.size(); ++i) {
    page_.rows[places_[i].row].value = large[i].view();
    page_.pieces[places_[i].piece] = std::move(large[i]);
  }
  if (large.size() == places_.size()) co_return true;

  const Place& lacked = places_[large.size()];
  page_.rows.resize(lacked.row);
  page_.next = page_.rows.back().key;
  page_.pieces.resize(lacked.piece);
  Bytes& last = page_.pieces.back();
  last = last.Slice(0, last.size() - lacked.head_bytes);
  co_return false;
}

size_t RowCollector::Begin(const RowView& row, size_t value_size, size_t copied_value_size) {
  const size_t most = RowFormat::kMostBytes + row.key.size() + copied_value_size;
  if (most > static_cast<size_t>(end_ - next_)) {
    EndPiece();
    const size_t size =
        std::max(most, std::clamp(chunks_bytes_ / 2, kLeastChunkBytes, kMostChunkBytes));
    chunk_ = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(*-c-arrays)
    piece_ = next_ = chunk_.get();
    end_ = next_ + size;
    chunks_bytes_ += size;
  }
  const char* const head = next_;
  if (format_ != nullptr) next_ = format_->before_key(next_, row.key.size());
  page_.rows.push_back({.key = Copy(row.key), .version = row.ts});
  if (format_ != nullptr) next_ = format_->before_value(next_, value_size);
  bytes_ += row.key.size() + value_size;
  return next_ - head;
}

void RowCollector::End(const RowView& row) {
  if (format_ == nullptr) return;
  next_ = format_->after_value(next_, row.ts);
  if (format_->after_version != nullptr) next_ = format_->after_version(next_, row.expires_ts());
}

std::string_view RowCollector::Copy(std::string_view bytes) {
  char* const copy = std::exchange(next_, next_ + bytes.size());
  return {copy, bytes.copy(copy, bytes.size())};
}

void RowCollector::EndPiece() {
  if (next_ == piece_) return;
  page_.pieces.emplace_back(chunk_, std::string_view(piece_, next_));
  piece_ = next_;
}

}  // namespace varve
