#include "layers/row_collector.h"

#include "table/blob_format.h"

namespace varve {

Status RowCollector::Add(const RowView& row) {
  PageRow& added = rows_.emplace_back(Copy(row.key), Bytes(), row.ts);
  bytes_ += row.key.size();
  if (keys_only_) return kOk;
  if (row.kind == RowKind::kPointer) {
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.payload));
    pointers_.push_back(pointer);
    pointer_rows_.push_back(rows_.size() - 1);
    bytes_ += pointer.value_size;
  } else {
    added.value = Bytes(arena_, Copy(row.payload));
    bytes_ += row.payload.size();
  }
  return kOk;
}

Task<Result<std::vector<PageRow>>> RowCollector::Finish(const Storage& storage) {
  ValueStream values;
  co_return co_await Finish(storage, values, {});
}

Task<Result<std::vector<PageRow>>> RowCollector::Finish(const Storage& storage, ValueStream& values,
                                                        std::span<const BlobPointer> upcoming) {
  CO_ASSIGN_OR_RETURN(std::vector<Bytes> large, co_await values.Read(storage, pointers_, upcoming));
  for (size_t i = 0; i < large.size(); ++i) rows_[pointer_rows_[i]].value = std::move(large[i]);
  co_return std::move(rows_);
}

std::string_view RowCollector::Copy(std::string_view bytes) {
  auto* copy = reinterpret_cast<char*>(arena_->Allocate(bytes.size()));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace varve
