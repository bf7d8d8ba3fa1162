#include "admin/backup.h"

#include "admin/backup_store.h"
#include "admin/lineage.h"
#include "admin/offline_tree.h"
#include "base/quantities.h"
#include "client/pin.h"
#include "compaction/jobs.h"
#include "log/roots.h"

namespace varve {
namespace {

Task<Result<Settings>> FetchSettings(client::Client& client) {
  Settings settings;
  for (const SettingSpec& spec : kSettingSpecs) {
    CO_ASSIGN_OR_RETURN(const Bytes reply,
                        co_await client.Call({"CONFIG", "GET", std::string(spec.name)}));
    client::ReplyReader reader(reply.view());
    reader.ExpectArray(2);
    reader.Text();
    const std::string_view value = reader.Text();
    CO_RETURN_IF_ERROR(reader.Finish());
    CO_ASSIGN_OR_RETURN(settings.*spec.field, ParseDuration(value));
  }
  co_return settings;
}

// Every attempt at one backup has the same ticket, so the one that succeeds sweeps up after the
// others.
Manifest NextManifest(Manifest manifest, ClusterId source, Timestamp ts, Settings settings,
                      size_t keep) {
  manifest.ref = {manifest.ref.id + 1, Executor::Current().Random()};
  manifest.closed_job_ticket = manifest.closed_job_ticket + 1us;
  manifest.cut.time = {ts};
  ClusterState& state = manifest.cut.state;
  state.settings = settings;
  state.closed_blob_ticket = manifest.closed_job_ticket;
  state.pins.push_back({.id = static_cast<int64_t>(source.value), .ts = ts});
  while (state.pins.size() > keep) state.pins.erase(state.pins.begin());
  state.horizon = state.pins.front().ts;
  return manifest;
}

Task<Status> Commit(Root last, std::shared_ptr<const Checkpoint> backups) {
  const Storage& storage = backups->storage();
  const CheckpointRef ref = backups->manifest().ref;
  CO_RETURN_IF_ERROR(co_await SaveManifest(storage, backups->manifest()));
  Roots roots(*storage.store, storage.cluster, last);
  CO_ASSIGN_OR_RETURN(const Root standing, co_await roots.Publish({.checkpoint = ref}));
  if (standing.checkpoint != ref) {
    co_return Error{ErrorCode::kConflict, "another backup to this store finished first; try again"};
  }
  co_return co_await Sweep(backups);
}

// Gives a new store a root before it has any backup, so that the loss of that backup's root cannot
// look like an attempt that failed.
Task<Result<Backups>> OpenBackups(Storage storage) {
  CO_ASSIGN_OR_RETURN(Backups backups, co_await LoadBackups(storage));
  if (backups.root.number == 0) {
    CO_RETURN_IF_ERROR(co_await WriteFirstRoot(*storage.store, storage.cluster, {}, {}, {}, {}));
    CO_ASSIGN_OR_RETURN(backups, co_await LoadBackups(storage));
  }
  CO_RETURN_IF_ERROR(co_await CheckNothingIsLost(backups));
  co_return backups;
}

Task<Result<BackupReport>> BackupPinned(client::Client& client, Lineage lineage, Timestamp ts,
                                        Backups before, size_t keep) {
  const Checkpoint& last = *before.checkpoint;
  // Another cluster's clock may be behind the last backup, but that is not the cause to give.
  const Status descends = co_await CheckLineage(client, lineage, last);
  if (ts <= last.cut_ts() && !descends.Is(ErrorCode::kInvalid)) {
    co_return MakeError(ErrorCode::kInvalid,
                        "timestamp {} is not after this store's last backup, which is at {}", ts,
                        last.cut_ts());
  }
  CO_RETURN_IF_ERROR(descends);
  CO_ASSIGN_OR_RETURN(const Settings settings, co_await FetchSettings(client));
  TreeWriter writer(last.storage(), NextManifest(last.manifest(), lineage.id, ts, settings, keep));
  ChangeCopier copier(client, ts, last, writer);
  CO_ASSIGN_OR_RETURN(const CopyCounts counts, co_await copier.Copy());
  CO_ASSIGN_OR_RETURN(auto backups, co_await writer.Finish());
  CO_RETURN_IF_ERROR(co_await Commit(before.root, std::move(backups)));
  co_return BackupReport{ts, counts};
}

}  // namespace

Task<Result<BackupReport>> Backup(client::Client& client, Store& store, BackupOptions options) {
  CO_RETURN_IF_ERROR(co_await client.Discover());
  CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
  CO_ASSIGN_OR_RETURN(const Lineage lineage, ParseLineage(info));
  CO_ASSIGN_OR_RETURN(const ClusterId id, co_await ClaimBackupStore(store));
  const OfflineStorage storage(store, id);
  CO_ASSIGN_OR_RETURN(Backups before, co_await OpenBackups(storage.get()));

  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take(options.when));
  Result<BackupReport> report =
      co_await BackupPinned(client, lineage, ts, std::move(before), options.keep);
  std::ignore = co_await pin.Release();  // If this fails, the pin soon expires.
  co_return report;
}

}  // namespace varve
