#include "admin/restore.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "admin/backup_store.h"
#include "admin/changes/replay.h"
#include "admin/claim.h"
#include "admin/offline_tree.h"
#include "admin/overlap.h"
#include "admin/timers.h"
#include "admin/tree_writer.h"
#include "base/limits.h"
#include "client/progress_bar.h"
#include "compaction/fetch_values.h"
#include "custody/owned_store.h"
#include "flow/tuning.h"
#include "store/date.h"
#include "store/drives.h"
#include "store/filler.h"
#include "store/open_store.h"
#include "table/blob_format.h"

namespace varve {
namespace {

// For a leader's reserve, and for the log and a checkpoint beside it.
constexpr size_t kInodesToLead = 400;
constexpr size_t kCrumbsAtOnce = 40;

// A backup store that holds at least one backup.
struct Source {
  OfflineStorage storage;
  std::shared_ptr<const Checkpoint> checkpoint;
  RestorePoints points;
};

Task<Result<Source>> OpenSource(Store& store) {
  const Error none{ErrorCode::kInvalid,
                   "the store to restore from holds no finished backup; make one with `varve "
                   "backup`"};
  const Result<ClusterId> id = co_await LoadBackupId(store);
  if (id.Is(ErrorCode::kNotFound)) {
    DriveWatch drives(store);
    co_return UnlessDrivesExplain(none, co_await drives.AwaitFreshReport());
  }
  CO_RETURN_IF_ERROR(id);
  OfflineStorage storage(store, *id);
  CO_ASSIGN_OR_RETURN(const Backups backups, co_await LoadAndVouch(storage.get()));
  if (backups.checkpoint->manifest().cut.state.pins.empty()) {
    co_return UnlessDrivesExplain(none, backups.latest);
  }
  CO_ASSIGN_OR_RETURN(RestorePoints points,
                      co_await RestorePoints::Find(backups.checkpoint, backups.latest));
  co_return Source{std::move(storage), backups.checkpoint, std::move(points)};
}

Origin OriginOf(const Source& source, const RestorePoint& point) {
  return {.backup_store = source.storage.get().cluster,
          .ts = point.ts,
          .source = SourceOf(point.backup, source.checkpoint->manifest()).value_or(ClusterId{})};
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
    if (!IsPointer(row.kind)) continue;
    CO_ASSIGN_OR_RETURN(pointers.emplace_back(), DecodeBlobPointer(row.body()));
    bytes += pointers.back().value_size;
  }
  co_return stored;
}

Task<Result<RowBatch>> WithValues(const Storage& storage, StoredRows stored) {
  std::vector<Result<std::string>> values = co_await FetchValues(storage, stored.pointers);
  RowBatch batch = std::move(stored.batch);
  auto value = values.begin();
  for (RowView& row : batch.rows) {
    if (!IsPointer(row.kind)) continue;
    CO_ASSIGN_OR_RETURN(std::string bytes, std::move(*value++));
    row = {row.key, row.ts, KindOf(row.header(), /*is_pointer=*/false),
           batch.Keep(Bytes(PayloadOf(row.header(), std::move(bytes))))};
  }
  co_return batch;
}

struct Copied {
  uint64_t rows = 0;
  std::optional<std::string> last_key;
  bool some_expire = false;
};

// Goes on after the rows that are `copied`.
Task<Status> CopyRest(const Checkpoint& backups, Timestamp ts, TreeWriter& writer, Copied& copied,
                      client::ProgressBar& progress) {
  Overlap<Result<RowBatch>> batches(kValueBatchesAtOnce, kValueBatchesAtOnce * kValueBatchBytes);
  const auto cursor =
      NewStoredCursor(backups, ts, /*keys_only=*/false, {.key = copied.last_key, .ts = {}});
  while (!cursor->done() || !batches.empty()) {
    if (cursor->done() || batches.due()) {
      CO_ASSIGN_OR_RETURN(RowBatch batch, co_await batches.Next());
      if (batch.rows.empty()) continue;
      const auto expires = [](const RowView& row) { return row.expires_ts() != Timestamp{}; };
      const auto is_present = [ts](const RowView& row) { return PresentAt(row, ts); };
      copied = {copied.rows + std::ranges::count_if(batch.rows, is_present),
                std::string(batch.rows.back().key),
                copied.some_expire || std::ranges::any_of(batch.rows, expires)};
      progress.Add(batch.rows.size());
      CO_RETURN_IF_ERROR(co_await writer.Add(std::move(batch)));
    } else {
      CO_ASSIGN_OR_RETURN(StoredRows stored, co_await ReadRows(*cursor));
      const size_t bytes = stored.bytes;
      batches.Add(WithValues(backups.storage(), std::move(stored)), bytes);
    }
  }
  co_return kOk;
}

// A backup that ends meanwhile may move the rows to other objects, and delete those being read.
Task<Result<Copied>> CopyRows(std::shared_ptr<const Checkpoint> backups, Timestamp ts,
                              TreeWriter& writer) {
  client::ProgressBar progress("restore", "rows", 0);
  for (Copied copied;;) {
    const Status status = co_await CopyRest(*backups, ts, writer, copied, progress);
    if (status.ok()) co_return copied;
    const Result<Backups> newest = co_await LoadBackups(backups->storage());
    if (!newest.ok() || newest->checkpoint->id() == backups->id()) co_return status.error();
    backups = newest->checkpoint;
    if (ts < backups->manifest().cut.state.horizon) {
      co_return MakeError(ErrorCode::kTooOld,
                          "a newer backup has pushed out the one at {} during its restore. Empty "
                          "the store, and restore a later one",
                          ts);
    }
  }
}

Task<Result<Copied>> CountRows(const Checkpoint& restored, Timestamp ts) {
  Copied counted;
  for (const auto rows = NewStoredCursor(restored, ts, /*keys_only=*/true);; rows->NextKey()) {
    if (rows->waiting()) CO_RETURN_IF_ERROR(co_await rows->Load());
    if (rows->done()) co_return counted;
    counted.rows += PresentAt(rows->row(), ts) ? 1 : 0;
    counted.some_expire |= rows->row().expires_ts() != Timestamp{};
  }
}

// Writes the rows at `point`, and their timers.
Task<Result<std::shared_ptr<const Checkpoint>>> WriteTree(const Source& source, RestorePoint point,
                                                          Storage storage, Copied& copied) {
  TreeWriter writer(storage, {.closed_job_ticket = point.ts});
  CO_ASSIGN_OR_RETURN(copied, co_await CopyRows(source.checkpoint, point.backup.ts, writer));
  CO_ASSIGN_OR_RETURN(auto restored, co_await writer.Finish());
  if (point.ts > point.backup.ts) {
    ChangeSource changes(source.storage.get(), std::move(point.trail), /*cluster=*/nullptr,
                         point.backup.ts, point.ts);
    Manifest manifest = restored->manifest();
    manifest.cut.state.horizon = point.ts;
    CopyTally tally{.progress{"restore", "changes", 0}};
    CO_ASSIGN_OR_RETURN(restored, co_await Replay(changes, storage, std::move(manifest), tally));
    CO_ASSIGN_OR_RETURN(copied, co_await CountRows(*restored, point.ts));
  }
  if (!copied.some_expire) co_return restored;
  co_return co_await WithTimers(restored, point.ts);
}

Task<Status> CheckRoomToLead(Store& store) {
  const uint64_t bytes = Tuning().reserve_bytes;
  Filler filler(store);
  Status added = co_await filler.Add(bytes, Lane::kClient, Executor::Current());
  while (added.ok() && filler.crumbs() < kInodesToLead)
    added = co_await filler.AddCrumbs(kCrumbsAtOnce);
  co_await filler.ReleaseCrumbs(filler.crumbs(), /*spared=*/0);
  co_await filler.ShrinkTo(0);
  if (!added.Is(ErrorCode::kFull)) co_return kOk;
  co_return MakeError(
      ErrorCode::kFull,
      "the rows fit, but leave less than the {} MiB and {} inodes that a leader needs. Empty the "
      "store, give it more room, and restore again",
      bytes / kMiB, kInodesToLead);
}

}  // namespace

Task<Result<BackupList>> ListBackups(Store& backups) {
  CO_ASSIGN_OR_RETURN(const Source source, co_await OpenSource(backups));
  co_return source.points.list();
}

Task<Result<RestoreReport>> Restore(Store& backups, RestoreOptions options, Store& store,
                                    Identity identity, std::string url) {
  CO_ASSIGN_OR_RETURN(const Source source, co_await OpenSource(backups));
  CO_ASSIGN_OR_RETURN(const RestorePoint point, co_await source.points.Choose(options.at));
  const Timestamp at = point.ts;
  const ClusterSetup newest = co_await source.points.NewestSetup();
  // The trial writes, so it must not run in a store that holds something else.
  CO_RETURN_IF_ERROR(co_await CheckUnclaimed(store));
  CO_RETURN_IF_ERROR(co_await TryOutStore(store));
  identity.origin = OriginOf(source, point);
  CO_RETURN_IF_ERROR(
      co_await ClaimFor(Purpose::kCluster, identity.id, store, ClaimStore(store, identity)));
  CO_ASSIGN_OR_RETURN(const std::optional<Site> site, co_await FindSite(store, std::move(url)));
  OwnedStore owned(store, kIdentityName, identity.id);
  CO_RETURN_IF_ERROR(co_await SaveOrigin(owned, identity.id, *identity.origin));

  const OfflineStorage storage(owned, identity.id);
  Copied copied;
  CO_ASSIGN_OR_RETURN(const auto restored,
                      co_await WriteTree(source, point, storage.get(), copied));
  CO_RETURN_IF_ERROR(co_await CheckRoomToLead(owned));
  const Duration old_lead = options.backup_clock_was_slow ? 0s : newest.lead;
  // The clock of the cluster that was backed up may have come this far.
  const Timestamp reached = std::max(LaterDate(store), LaterDate(backups)) + old_lead;
  if (const Duration lead = reached - EarlierDate(store); lead > 2 * kClockTolerance) {
    spdlog::warn(
        "the clocks of this machine, the stores and the old cluster differ by {} ms. The new "
        "cluster starts from the latest, so its timestamps may be ahead of the date. If a clock "
        "is wrong, set it and restore again{}",
        lead / 1ms,
        old_lead > kClockTolerance ? ". If the old cluster's was right, add --backup-clock-was-slow"
                                   : "");
  }
  CO_ASSIGN_OR_RETURN(std::vector<Round> rounds, co_await MakeFirstRounds(owned, identity.id));
  CO_RETURN_IF_ERROR(co_await WriteFirstRoot(
      owned, identity.id, newest.state.settings, at, at, restored->manifest().tree, reached,
      std::move(rounds), newest.state.format, site, newest.state.cursors, newest.state.indexes));
  co_return RestoreReport{at, copied.rows};
}

}  // namespace varve
