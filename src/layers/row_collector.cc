#include "layers/row_collector.h"

#include <algorithm>

#include "base/async.h"
#include "table/blob.h"
#include "table/blob_format.h"

namespace varve {
namespace {

constexpr size_t kParallelFetches = 32;

}  // namespace

Status RowCollector::Add(const RowView& row) {
  RowView& added = rows_.emplace_back(Copy(row.key), row.ts);
  bytes_ += row.key.size();
  if (keys_only_) return kOk;
  if (row.kind == RowKind::kPointer) {
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.payload));
    large_values_.push_back({rows_.size() - 1, pointer});
    bytes_ += pointer.value_size;
  } else {
    added.payload = Copy(row.payload);
    bytes_ += row.payload.size();
  }
  return kOk;
}

Task<Result<std::vector<PageRow>>> RowCollector::Finish(Storage storage) {
  std::vector<PageRow> rows;
  rows.reserve(rows_.size());
  for (const RowView& row : rows_) {
    rows.emplace_back(Bytes(arena_, row.key),
                      row.payload.empty() ? Bytes() : Bytes(arena_, row.payload), row.ts);
  }

  TaskScope scope;
  std::vector<Future<Status>> fetchers;
  while (fetchers.size() < kParallelFetches && next_large_value_ < large_values_.size()) {
    fetchers.push_back(Start(scope, FetchLargeValues(storage, rows)));
  }
  for (const Future<Status>& fetcher : fetchers) CO_RETURN_IF_ERROR(co_await fetcher);
  co_return rows;
}

Task<Status> RowCollector::FetchLargeValues(Storage storage, std::span<PageRow> rows) {
  while (next_large_value_ < large_values_.size()) {
    const LargeValue& large = large_values_[next_large_value_++];
    CO_ASSIGN_OR_RETURN(rows[large.row].value, co_await ReadBlobValue(storage, large.pointer));
  }
  co_return kOk;
}

std::string_view RowCollector::Copy(std::string_view bytes) {
  auto* copy = reinterpret_cast<char*>(arena_->Allocate(bytes.size()));
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

}  // namespace varve
