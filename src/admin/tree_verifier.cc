#include "admin/tree_verifier.h"

#include <algorithm>

#include "client/progress_bar.h"
#include "compaction/fetch_values.h"
#include "table/blob_format.h"
#include "table/hash_index_reader.h"
#include "table/run_cursor.h"
#include "table/summary.h"

namespace varve {
namespace {

constexpr uint64_t kQueueBytes = 64 * kMiB;

}  // namespace

Task<Status> TreeVerifier::CheckTree(const Tree& tree, std::string manifest) {
  std::vector<const TableInfo*> tables;
  uint64_t bytes = 0;
  for (const Space space : {Space::kRows, Space::kTokens}) {
    for (const Run& run : tree.runs(space)) {
      for (const TableInfo& table : run.tables) {
        if (tables_seen_.contains(table.id)) continue;
        tables.push_back(&table);
        bytes += table.size + table.blob_bytes;
      }
    }
  }
  const bool first_tree = tables_seen_.empty() && live_bytes_.empty();
  const size_t damaged_before = report_.damaged.size();

  client::ProgressBar progress("verify", "bytes", bytes);
  for (const TableInfo* table : tables) {
    tables_seen_.insert(table->id);
    ++report_.tables;
    CO_RETURN_IF_ERROR(
        report_.Note(ObjectName(ObjectKind::kTable, table->id), co_await CheckTable(*table)));
    progress.Add(table->size + table->blob_bytes);
  }
  CO_RETURN_IF_ERROR(co_await CheckQueuedValues(true));

  // A blob that the manifest undercounts would one day be swept from under its rows.
  const auto agree = [](const BlobInfo& listed, const auto& counted) {
    return listed.id == counted.first && listed.live_bytes == counted.second;
  };
  if (first_tree && report_.damaged.size() == damaged_before &&
      !std::ranges::equal(tree.blobs, live_bytes_, agree)) {
    report_.damaged[manifest] = manifest + " does not list the blobs that its rows point to";
  }
  co_return kOk;
}

Task<Status> TreeVerifier::CheckTable(const TableInfo& table) {
  CO_ASSIGN_OR_RETURN(std::vector<Section> sections, co_await ReadSections(storage_, table));
  SummaryCheck summary(std::move(sections));
  uint64_t rows = 0;
  for (const auto cursor = NewRunCursor(storage_, {&table, 1});; cursor->Next(), ++rows) {
    if (cursor->waiting()) CO_RETURN_IF_ERROR(co_await cursor->Load());
    if (cursor->done()) break;
    summary.Add(cursor->row());
    if (cursor->row().kind != RowKind::kPointer) continue;
    CO_RETURN_IF_ERROR(QueueValue(cursor->row().payload));
    CO_RETURN_IF_ERROR(co_await CheckQueuedValues(false));
  }
  report_.rows += rows;
  if (!summary.Passed()) {
    co_return MakeError(ErrorCode::kCorrupt, "the summary of {} does not match its rows",
                        ObjectName(ObjectKind::kTable, table.id));
  }
  if (rows == table.rows) co_return co_await VerifyHashIndex(storage_, table);
  co_return MakeError(ErrorCode::kCorrupt, "{} has {} rows, not {}",
                      ObjectName(ObjectKind::kTable, table.id), rows, table.rows);
}

Status TreeVerifier::QueueValue(std::string_view pointer) {
  ASSIGN_OR_RETURN(const BlobPointer decoded, DecodeBlobPointer(pointer));
  queued_.push_back(decoded);
  queued_bytes_ += sizeof(decoded) + decoded.value_size;
  live_bytes_[decoded.blob] += StoredValueSize(decoded.value_size);
  return kOk;
}

Task<Status> TreeVerifier::CheckQueuedValues(bool all) {
  if (!all && queued_bytes_ < kQueueBytes) co_return kOk;
  const std::vector<BlobPointer> pointers = std::exchange(queued_, {});
  queued_bytes_ = 0;
  report_.large_values += pointers.size();
  const std::vector<Result<std::string>> values = co_await FetchValues(storage_, pointers);
  for (size_t i = 0; i < pointers.size(); ++i) {
    const std::string name = ObjectName(ObjectKind::kBlob, pointers[i].blob);
    if (!values[i].ok()) {
      CO_RETURN_IF_ERROR(report_.Note(name, values[i].error()));
    } else if (blobs_seen_.insert(pointers[i].blob).second) {
      CO_RETURN_IF_ERROR(report_.Note(name, co_await CheckBlobEnds(pointers[i])));
    }
  }
  co_return kOk;
}

Task<Status> TreeVerifier::CheckBlobEnds(const BlobPointer& pointer) const {
  const std::string name = ObjectName(ObjectKind::kBlob, pointer.blob);
  const auto first = storage_.store->Get(name, {Lane::kBulk, 0, kBlobHeaderBytes});
  const auto last = storage_.store->Get(name, {Lane::kBulk, pointer.blob_size - 1, 2});
  CO_ASSIGN_OR_RETURN(const Bytes header, co_await first);
  CO_ASSIGN_OR_RETURN(const Bytes end, co_await last);
  if (end.size() == 1) co_return CheckBlobHeader(pointer.blob, header.view());
  co_return MakeError(ErrorCode::kCorrupt, "{} is not {} bytes long", name, pointer.blob_size);
}

}  // namespace varve
