#include "layers/filter/filtered_rows.h"

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/turn_meter.h"

namespace varve {
namespace {

Counter examined("filter_examined_rows", "Rows whose values a filter has examined.");

// Examining a row takes several times as long as stepping over it.
constexpr size_t kStepsPerRow = 8;
constexpr size_t kPagesExamined = 4;
// Of a large value, between chances to let other work run.
constexpr size_t kSliceBytes = 32 * kKiB;

}  // namespace

std::optional<std::string_view> FilteredRows::Examine(const RowView& row) {
  ++examined_rows_;
  examined_bytes_ += row.payload.size();
  if (!matcher_.Read(row.body())) return std::nullopt;
  return Show(row.body());
}

void FilteredRows::Add(const RowView& row, std::string_view shown) {
  if (waiting_.empty()) return PassOn(row.key, row.ts, row.header(), shown);
  waiting_.push_back({std::string(row.key), row.ts, std::string(row.header()), std::string(shown)});
  waiting_bytes_ += row.key.size() + shown.size();
}

void FilteredRows::Add(const RowView& row, const BlobPointer& large) {
  waiting_.push_back({std::string(row.key), row.ts, std::string(row.header())});
  waiting_bytes_ += row.key.size() + large.value_size;
  pointers_.push_back(large);
}

bool FilteredRows::IsFull(const StorageTuning& tuning) const {
  return page_.rows.size() + waiting_.size() >= query_.limit ||
         rows_.bytes() + waiting_bytes_ >= tuning.page_bytes ||
         examined_rows_ * kStepsPerRow >= tuning.page_steps ||
         examined_bytes_ >= kPagesExamined * tuning.page_bytes;
}

void FilteredRows::DropWaitingRows() {
  waiting_.clear();
  pointers_.clear();
}

Task<Result<bool>> FilteredRows::Finish(const Storage& storage, ValueStream& values,
                                        std::span<const BlobPointer> upcoming, Instant ask_until) {
  CO_ASSIGN_OR_RETURN(std::vector<Bytes> large,
                      co_await values.Read(storage, pointers_, upcoming, ask_until));
  examined.Add(examined_rows_ + large.size());
  TurnMeter turn;
  for (size_t row = 0, taken = 0; row < waiting_.size(); ++row) {
    const auto& [key, ts, header, shown] = waiting_[row];
    if (shown) {
      PassOn(key, ts, header, *shown);
      if (turn.Spend(shown->size())) co_await Yield();
      continue;
    }
    if (taken == large.size()) {
      // The first value always comes, so there is a row before.
      page_.next = waiting_[row - 1].key;
      rows_.EndPiece();
      co_return false;
    }
    const Bytes value = std::move(large[taken++]);
    bool matches = true;
    for (size_t at = 0; matches && at <= value.size(); at += kSliceBytes) {
      const std::string_view slice = value.view().substr(at, kSliceBytes);
      matches = matcher_.Read(slice, /*is_last=*/slice.size() < kSliceBytes);
      if (turn.Spend(slice.size())) co_await Yield();
    }
    if (!matches) continue;
    REACHED("filter.large_value_matches");
    PassOn(key, ts, header, Show(value.view()));
  }
  rows_.EndPiece();
  co_return true;
}

std::string_view FilteredRows::Show(std::string_view matched) {
  if (query_.keys_only) return {};
  if (query_.filter->shown().empty()) return matched;
  matcher_.Project(projection_);
  return projection_;
}

void FilteredRows::PassOn(std::string_view key, Timestamp ts, std::string_view header,
                          std::string_view shown) {
  const RowKind kind = KindOf(header, /*is_pointer=*/false);
  if (header.empty()) return rows_.Add({key, ts, kind, shown});
  rows_.Add({key, ts, kind, PayloadOf(header, std::string(shown))});
}

}  // namespace varve
