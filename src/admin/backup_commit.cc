#include "admin/backup_commit.h"

#include <algorithm>

#include "compaction/jobs.h"

namespace varve {
namespace {

// It passes over the numbers that stray roots have taken.
Task<Status> CreateNextRoot(Storage storage, int64_t last, CheckpointRef ref) {
  Roots roots(*storage.store, storage.cluster);
  for (int64_t number = last + 1;; ++number) {
    const Status created = co_await roots.Create({.number = number, .checkpoint = ref});
    if (!created.Is(ErrorCode::kExists)) co_return created;
    const Result<Root> holder = co_await LoadRoot(*storage.store, storage.cluster, number);
    if (!holder.Is(ErrorCode::kCorrupt)) co_return holder.ok() ? Overtaken() : holder.error();
  }
}

// It loads the manifest too, which a store that hides a newer root would no longer have.
Task<Result<Backups>> LoadIfNewest(Storage storage, CheckpointRef ref) {
  CO_ASSIGN_OR_RETURN(const Backups newest, co_await LoadBackups(storage));
  if (newest.root.checkpoint != ref) co_return Overtaken();
  co_return newest;
}

}  // namespace

Manifest Renumbered(Manifest manifest) {
  manifest.ref = {manifest.ref.id + 1, Executor::Current().Random()};
  manifest.closed_job_ticket = manifest.closed_job_ticket + kTicketsToARoot;
  manifest.cut.state.closed_blob_ticket = manifest.closed_job_ticket;
  // A backup that is taken during an upgrade must still be of use if the upgrade is undone.
  manifest.cut.state.format = kFirstExtensibleFormat;
  return manifest;
}

Error Overtaken() {
  return {ErrorCode::kConflict, "another backup to this store finished first; try again"};
}

Task<Result<bool>> SweepIfUnrivalled(Backups backups) {
  const Storage& storage = backups.checkpoint->storage();
  const CheckpointRef own = backups.root.checkpoint;
  CO_ASSIGN_OR_RETURN(const std::vector<CheckpointRef> saved,
                      co_await ListManifests(*storage.store, Lane::kLog));
  // A later backup may have swept the rival's manifest.
  CO_RETURN_IF_ERROR(co_await LoadIfNewest(storage, own));
  const auto is_rival = [own](CheckpointRef ref) { return ref.id == own.id && ref != own; };
  if (std::ranges::any_of(saved, is_rival)) co_return false;
  CO_RETURN_IF_ERROR(co_await Sweep(backups.checkpoint));
  co_return true;
}

Task<Result<Backups>> Commit(Backups last, Manifest manifest) {
  const Storage storage = last.checkpoint->storage();
  for (;;) {
    CO_RETURN_IF_ERROR(co_await LoadIfNewest(storage, last.root.checkpoint));
    CO_RETURN_IF_ERROR(co_await CreateNextRoot(storage, last.root.number, manifest.ref));
    CO_ASSIGN_OR_RETURN(last, co_await LoadIfNewest(storage, manifest.ref));
    CO_ASSIGN_OR_RETURN(const bool swept, co_await SweepIfUnrivalled(last));
    if (swept) co_return last;
    // The next root hides this one, whoever ends up with it.
    manifest = Renumbered(std::move(manifest));
    CO_RETURN_IF_ERROR(co_await SaveManifest(storage, manifest));
  }
}

}  // namespace varve
