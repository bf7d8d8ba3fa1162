#include "admin/restore.h"

#include <algorithm>

#include <fmt/ranges.h>

#include "admin/backup_store.h"
#include "admin/offline_tree.h"
#include "client/progress_bar.h"
#include "store/open_store.h"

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
  CO_ASSIGN_OR_RETURN(source.checkpoint, co_await LoadBackups(source.storage.get()));
  for (const Pin& pin : source.checkpoint->manifest().cut.state.pins) {
    source.timestamps.push_back(pin.ts);
  }
  if (source.timestamps.empty()) co_return none;
  co_return source;
}

Task<Result<uint64_t>> CopyRows(TreeScan scan, TreeWriter& writer) {
  client::ProgressBar progress("restore", "rows", 0);
  uint64_t copied = 0;
  while (!scan.done()) {
    CO_ASSIGN_OR_RETURN(const std::vector<PageRow> rows, co_await scan.Next());
    for (const PageRow& row : rows) {
      writer.Add({row.key.view(), row.version, RowKind::kInline, row.value.view()});
    }
    CO_RETURN_IF_ERROR(co_await writer.FlushIfFull());
    copied += rows.size();
    progress.Add(rows.size());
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
  CO_RETURN_IF_ERROR(co_await ProbeStore(store));
  CO_RETURN_IF_ERROR(co_await ClaimStore(store, identity));

  const OfflineStorage storage(store, identity.id);
  TreeWriter writer(storage.get(), {.closed_job_ticket = at});
  CO_ASSIGN_OR_RETURN(const uint64_t rows,
                      co_await CopyRows(TreeScan(source.checkpoint, at, false), writer));
  CO_ASSIGN_OR_RETURN(const auto restored, co_await writer.Finish());
  CO_RETURN_IF_ERROR(co_await WriteFirstRoot(
      store, identity.id, source.checkpoint->manifest().cut.state.settings,
      std::max(at, Executor::Current().WallTime()), at, restored->manifest().tree));
  co_return RestoreReport{at, rows};
}

}  // namespace varve
