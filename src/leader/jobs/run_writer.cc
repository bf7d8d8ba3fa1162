#include "leader/jobs/run_writer.h"

#include <algorithm>

#include "leader/jobs/blob_plan.h"
#include "table/blob_format.h"

namespace varve {

void RunWriter::Add(const RowView& row) {
  const Storage& storage = uploader_.storage();
  const bool shadowed = builder_ && row.key == builder_->last_key();
  if (builder_ && !shadowed && builder_->estimated_size() >= storage.tuning.table_bytes) EndTable();
  if (!builder_) builder_.emplace(storage, uploader_.NewId());
  builder_->Add(row);
  if (space_ == Space::kRows) Note(row, shadowed);
}

void RunWriter::Note(const RowView& row, bool shadowed) {
  uint64_t weight = row.key.size() + sizeof(row.ts) + row.payload.size();
  if (row.kind == RowKind::kPointer) {
    const BlobPointer pointer = *DecodeBlobPointer(row.payload);
    weight += pointer.value_size;
    notes_.blob_bytes += StoredValueSize(pointer.value_size);
    if (IsSmallBlob(pointer.blob_size, uploader_.storage().tuning)) {
      notes_.newest_small_blob = std::max(notes_.newest_small_blob, pointer.blob.ticket);
    }
  }
  const Timestamp shadowed_ts = shadowed ? last_ts_ : Timestamp{};
  sampler_.Add(row, weight, row.kind == RowKind::kDelete ? row.ts : shadowed_ts);
  last_ts_ = row.ts;
}

void RunWriter::EndTable() {
  if (!builder_) return;
  TableInfo& info = finished_.emplace_back(std::move(*builder_).Finish()).info;
  info.blob_bytes = notes_.blob_bytes;
  info.newest_small_blob = notes_.newest_small_blob;
  info.due = notes_.due;
  info.samples = sampler_.Take(info);
  builder_.reset();
  notes_ = {};
}

Task<Status> RunWriter::UploadFinishedTables() {
  for (; !finished_.empty(); finished_.pop_front()) {
    auto& [info, bytes] = finished_.front();
    CO_RETURN_IF_ERROR(co_await uploader_.Begin(ObjectKind::kTable, info.id, std::move(bytes)));
    tables_.push_back(std::move(info));
  }
  co_return kOk;
}

Task<Result<std::vector<TableInfo>>> RunWriter::Finish() {
  EndTable();
  CO_RETURN_IF_ERROR(co_await UploadFinishedTables());
  co_return std::move(tables_);
}

}  // namespace varve
