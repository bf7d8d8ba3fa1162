#include "layers/row_collector.h"

#include "base/async.h"
#include "table/blob.h"
#include "table/blob_format.h"

namespace varve {
namespace {

constexpr size_t kParallelFetches = 32;

}  // namespace

Status RowCollector::Add(const RowView& row) {
  PageRow& added = rows_.emplace_back(Copy(row.key), Bytes(), row.ts);
  bytes_ += row.key.size();
  if (keys_only_) return kOk;
  if (row.kind == RowKind::kPointer) {
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.payload));
    large_values_.push_back({rows_.size() - 1, pointer});
    bytes_ += pointer.value_size;
  } else {
    added.value = Bytes(arena_, Copy(row.payload));
    bytes_ += row.payload.size();
  }
  return kOk;
}

Task<Result<std::vector<PageRow>>> RowCollector::Finish(Storage storage) {
  TaskScope scope;
  std::vector<Future<Status>> fetchers;
  while (fetchers.size() < kParallelFetches && next_large_value_ < large_values_.size()) {
    fetchers.push_back(Start(scope, FetchLargeValues(storage)));
  }
  for (const Future<Status>& fetcher : fetchers) CO_RETURN_IF_ERROR(co_await fetcher);
  co_return std::move(rows_);
}

Task<Status> RowCollector::FetchLargeValues(Storage storage) {
  while (next_large_value_ < large_values_.size()) {
    const LargeValue& large = large_values_[next_large_value_++];
    CO_ASSIGN_OR_RETURN(rows_[large.row].value, co_await ReadBlobValue(storage, large.pointer));
  }
  co_return kOk;
}

std::string_view RowCollector::Copy(std::string_view bytes) {
  auto* copy = reinterpret_cast<char*>(arena_->Allocate(bytes.size()));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace varve
