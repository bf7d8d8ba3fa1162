#include "admin/restore.h"

#include <algorithm>

#include <fmt/ranges.h>

#include "admin/backup_store.h"
#include "admin/offline_tree.h"
#include "admin/overlap.h"
#include "admin/tree_writer.h"
#include "client/progress_bar.h"
#include "compaction/fetch_values.h"
#include "store/date.h"
#include "store/open_store.h"
#include "table/blob_format.h"

namespace varve {
namespace {

// A backup store that holds at least one backup.
struct Source {
  OfflineStorage storage;
  std::shared_ptr<const Checkpoint> checkpoint;
  std::vector<Timestamp> timestamps;
};

Task<Result<Source>> OpenSource(Store& store) {
  const Error none{ErrorCode::kInvalid,
                   "the store to restore from holds no finished backup; make one with `varve "
                   "backup`"};
  const Result<ClusterId> id = co_await LoadBackupId(store);
  if (!id.ok()) co_return id.Is(ErrorCode::kNotFound) ? none : id.error();
  Source source{OfflineStorage(store, *id)};
  CO_ASSIGN_OR_RETURN(const Backups backups, co_await LoadBackups(source.storage.get()));
  source.checkpoint = backups.checkpoint;
  for (const Pin& pin : source.checkpoint->manifest().cut.state.pins) {
    source.timestamps.push_back(pin.ts);
  }
  if (source.timestamps.empty()) co_return none;
  co_return source;
}

// Rows whose large values are still to be fetched.
struct StoredRows {
  RowBatch batch;
  std::vector<BlobPointer> pointers;
  size_t bytes = 0;  // With those values.
};

Task<Result<StoredRows>> ReadRows(RowCursor& cursor) {
  StoredRows stored;
  auto& [batch, pointers, bytes] = stored;
  for (; bytes < kValueBatchBytes; cursor.NextKey()) {
    if (cursor.waiting()) CO_RETURN_IF_ERROR(co_await cursor.Load());
    if (cursor.done()) break;
    const RowView& row = cursor.row();
    batch.rows.push_back({batch.Copy(row.key), row.ts, row.kind, batch.Copy(row.payload)});
    bytes += sizeof(row) + row.key.size() + row.payload.size();
    if (row.kind != RowKind::kPointer) continue;
    CO_ASSIGN_OR_RETURN(pointers.emplace_back(), DecodeBlobPointer(row.payload));
    bytes += pointers.back().value_size;
  }
  co_return stored;
}

Task<Result<RowBatch>> WithValues(const Storage& storage, StoredRows stored) {
  std::vector<Result<std::string>> values = co_await FetchValues(storage, stored.pointers);
  RowBatch batch = std::move(stored.batch);
  auto value = values.begin();
  for (RowView& row : batch.rows) {
    if (row.kind != RowKind::kPointer) continue;
    CO_ASSIGN_OR_RETURN(std::string bytes, std::move(*value++));
    row = {row.key, row.ts, RowKind::kInline, batch.Keep(Bytes(std::move(bytes)))};
  }
  co_return batch;
}

Task<Result<uint64_t>> CopyRows(const Checkpoint& backups, Timestamp ts, TreeWriter& writer) {
  client::ProgressBar progress("restore", "rows", 0);
  uint64_t copied = 0;
  Overlap<Result<RowBatch>> batches(kValueBatchesAtOnce, kValueBatchesAtOnce * kValueBatchBytes);
  const auto cursor = NewStateCursor(backups, ts, /*keys_only=*/false);
  while (!cursor->done() || !batches.empty()) {
    if (cursor->done() || batches.due()) {
      CO_ASSIGN_OR_RETURN(RowBatch batch, co_await batches.Next());
      copied += batch.rows.size();
      progress.Add(batch.rows.size());
      CO_RETURN_IF_ERROR(co_await writer.Add(std::move(batch)));
    } else {
      CO_ASSIGN_OR_RETURN(StoredRows stored, co_await ReadRows(*cursor));
      const size_t bytes = stored.bytes;
      batches.Add(WithValues(backups.storage(), std::move(stored)), bytes);
    }
  }
  co_return copied;
}

}  // namespace

Task<Result<std::vector<Timestamp>>> ListBackups(Store& backups) {
  CO_ASSIGN_OR_RETURN(const Source source, co_await OpenSource(backups));
  co_return source.timestamps;
}

Task<Result<RestoreReport>> Restore(Store& backups, std::optional<Timestamp> ts, Store& store,
                                    Identity identity) {
  CO_ASSIGN_OR_RETURN(const Source source, co_await OpenSource(backups));
  const Timestamp at = ts.value_or(source.timestamps.back());
  if (!std::ranges::binary_search(source.timestamps, at)) {
    co_return MakeError(ErrorCode::kInvalid, "there is no backup at {}; they are at {}", at,
                        fmt::join(source.timestamps, ", "));
  }
  // The trial writes, so it must not run in a store that holds something else.
  CO_RETURN_IF_ERROR(co_await CheckUnclaimed(store));
  CO_RETURN_IF_ERROR(co_await TryOutStore(store));
  CO_RETURN_IF_ERROR(co_await ClaimStore(store, identity));
  CO_RETURN_IF_ERROR(co_await SaveOrigin(store, identity.id, {source.storage.get().cluster, at}));

  const OfflineStorage storage(store, identity.id);
  TreeWriter writer(storage.get(), {.closed_job_ticket = at});
  CO_ASSIGN_OR_RETURN(const uint64_t rows, co_await CopyRows(*source.checkpoint, at, writer));
  CO_ASSIGN_OR_RETURN(const auto restored, co_await writer.Finish());
  CO_RETURN_IF_ERROR(
      co_await WriteFirstRoot(store, identity.id, source.checkpoint->manifest().cut.state.settings,
                              std::max(at, EarlierDate(store)), at, restored->manifest().tree));
  co_return RestoreReport{at, rows};
}

}  // namespace varve
