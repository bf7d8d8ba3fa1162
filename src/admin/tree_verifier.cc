#include "admin/tree_verifier.h"

#include <algorithm>

#include "admin/offline_tree.h"
#include "admin/overlap.h"
#include "compaction/fetch_values.h"
#include "table/blob_format.h"
#include "table/hash_index_reader.h"
#include "table/run_cursor.h"
#include "table/summary.h"

namespace varve {
namespace {

constexpr size_t kTablesAtOnce = 4;
// The more pointers are sorted together, the more of them have neighbours to share a read with.
constexpr size_t kQueuedValues = 250'000;
constexpr size_t kBlobEndsAtOnce = 8;

// Waits until `checks` has room for another, or else for `all` of them.
Task<Status> Settle(Overlap<Status>& checks, bool all = false) {
  while (all ? !checks.empty() : checks.due()) CO_RETURN_IF_ERROR(co_await checks.Next());
  co_return kOk;
}

}  // namespace

Task<Status> TreeVerifier::CheckTree(const Tree& tree, std::string manifest) {
  std::vector<const TableInfo*> tables;
  uint64_t bytes = 0;
  for (const Space space : kSpaces) {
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

  progress_.emplace("verify", "bytes", bytes);
  Overlap<Status> checks(kTablesAtOnce);
  for (const TableInfo* table : tables) {
    checks.Add(CheckTable(*table));
    CO_RETURN_IF_ERROR(co_await Settle(checks));
  }
  CO_RETURN_IF_ERROR(co_await Settle(checks, /*all=*/true));
  CO_RETURN_IF_ERROR(co_await CheckQueuedValues(true));
  progress_.reset();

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
  tables_seen_.insert(table.id);
  ++report_.tables;
  const Status read = co_await ReadTable(table);
  if (progress_) progress_->Add(table.size);
  co_return report_.Note(ObjectName(ObjectKind::kTable, table.id), read);
}

Task<Status> TreeVerifier::ReadTable(const TableInfo& table) {
  CO_ASSIGN_OR_RETURN(std::vector<Section> sections, co_await ReadSections(storage_, table));
  SummaryCheck summary(std::move(sections));
  uint64_t rows = 0;
  for (const auto cursor = NewRunCursor(storage_, {&table, 1});; cursor->Next(), ++rows) {
    if (cursor->waiting()) CO_RETURN_IF_ERROR(co_await cursor->Load());
    if (cursor->done()) break;
    summary.Add(cursor->row());
    if (!IsPointer(cursor->row().kind)) continue;
    CO_RETURN_IF_ERROR(QueueValue(cursor->row().body()));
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
  live_bytes_[decoded.blob] += StoredValueSize(decoded.value_size);
  return kOk;
}

Task<Status> TreeVerifier::CheckQueuedValues(bool all) {
  if (!all && queued_.size() < kQueuedValues) co_return kOk;
  std::vector<BlobPointer> pointers = std::exchange(queued_, {});
  report_.large_values += pointers.size();
  std::ranges::sort(pointers, {}, [](const BlobPointer& pointer) {
    return std::pair(pointer.blob, pointer.offset);
  });
  Overlap<Status> checks(kValueBatchesAtOnce, kValueBatchesAtOnce * kValueBatchBytes);
  for (std::span rest(pointers); !rest.empty();) {
    size_t count = 0;
    uint64_t bytes = 0;
    while (count < rest.size() && bytes < kValueBatchBytes) bytes += rest[count++].value_size;
    checks.Add(CheckValues(rest.first(count)), bytes);
    rest = rest.subspan(count);
    CO_RETURN_IF_ERROR(co_await Settle(checks));
  }
  co_return co_await Settle(checks, /*all=*/true);
}

Task<Status> TreeVerifier::CheckValues(std::span<const BlobPointer> pointers) {
  const std::vector<Result<std::string>> values = co_await FetchValues(storage_, pointers);
  Overlap<Status> ends(kBlobEndsAtOnce);
  for (size_t i = 0; i < pointers.size(); ++i) {
    if (progress_) progress_->Add(StoredValueSize(pointers[i].value_size));
    if (!values[i].ok()) {
      CO_RETURN_IF_ERROR(
          report_.Note(ObjectName(ObjectKind::kBlob, pointers[i].blob), values[i].error()));
    } else if (blobs_seen_.insert(pointers[i].blob).second) {
      ends.Add(CheckBlobEnds(pointers[i]));
      CO_RETURN_IF_ERROR(co_await Settle(ends));
    }
  }
  co_return co_await Settle(ends, /*all=*/true);
}

Task<Status> TreeVerifier::CheckBlobEnds(BlobPointer pointer) {
  const Status read = co_await ReadBlobEnds(pointer);
  co_return report_.Note(ObjectName(ObjectKind::kBlob, pointer.blob), read);
}

Task<Status> TreeVerifier::ReadBlobEnds(const BlobPointer& pointer) const {
  const std::string name = ObjectName(ObjectKind::kBlob, pointer.blob);
  const auto first = storage_.store->Get(name, {Lane::kBulk, 0, kBlobHeaderBytes});
  const auto last = storage_.store->Get(name, {Lane::kBulk, pointer.blob_size - 1, 2});
  CO_ASSIGN_OR_RETURN(const Bytes header, co_await first);
  CO_ASSIGN_OR_RETURN(const Bytes end, co_await last);
  if (end.size() == 1) co_return CheckBlobHeader(pointer.blob, header.view());
  co_return MakeError(ErrorCode::kCorrupt, "{} is not {} bytes long", name, pointer.blob_size);
}

}  // namespace varve
