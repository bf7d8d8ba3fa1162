#include "admin/backup_commit.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "admin/backup_reserve.h"
#include "compaction/jobs.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/drives.h"

namespace varve {
namespace {

constexpr size_t kVoucherTries = 4;

// It loads the manifest too, which a store that hides a newer root would no longer have.
Task<Result<Backups>> LoadIfNewest(Storage storage, CheckpointRef ref) {
  CO_ASSIGN_OR_RETURN(const Backups newest, co_await LoadBackups(storage));
  if (newest.root.checkpoint != ref) co_return Overtaken();
  co_return newest;
}

// MinIO answers a delete of an object that it hides, and deletes nothing. But once a create has
// succeeded, what the name held is gone, whether that was deleted or hidden.
Task<Status> Erase(Store& store, std::string name) {
  Status erased = kOk;
  for (int tries = 0; tries < 3; ++tries) {
    erased = co_await CreateExactly(store, name, Bytes::Copy("erased"), Lane::kClient, 10s);
    std::ignore = co_await store.Delete({name});
    if (!erased.Is(ErrorCode::kExists)) break;
  }
  co_return erased;
}

// Only once, so that no copy lands after it is erased. It is safe to go without.
Task<Status> MakeVoucher(Store& store, CheckpointRef manifest) {
  co_return co_await store.CreateOnce(VoucherName(manifest), {});
}

// A root may be hidden as soon as it is written, and this process may stop there.
Task<Status> MoveVoucher(Store& store, CheckpointRef last, CheckpointRef next, Status& vouched) {
  if (AbsenceIn(store) == Absence::kProved) co_return kOk;
  vouched = co_await DrawOnReserve(store, [&] { return MakeVoucher(store, next); });
  const Status erased =
      co_await DrawOnReserve(store, [&] { return Erase(store, VoucherName(last)); });
  if (!erased.Is(ErrorCode::kExists)) co_return erased;
  co_return MakeError(ErrorCode::kUnavailable, "no later backup is safe until {} can be deleted",
                      VoucherName(last));
}

// It passes over the numbers that stray roots have taken. `vouched` gets the outcome of the
// voucher.
Task<Status> CreateNextRoot(Storage storage, Root last, CheckpointRef ref, Status& vouched) {
  CO_RETURN_IF_ERROR(co_await LoadIfNewest(storage, last.checkpoint));
  CO_RETURN_IF_ERROR(co_await MoveVoucher(*storage.store, last.checkpoint, ref, vouched));
  Roots roots(*storage.store, storage.cluster);
  for (int64_t number = last.number + 1;; ++number) {
    const Status created = co_await DrawOnReserve(
        *storage.store, [&] { return roots.Create({.number = number, .checkpoint = ref}); });
    if (!created.Is(ErrorCode::kExists)) co_return created;
    const Result<Root> holder = co_await LoadRoot(*storage.store, storage.cluster, number);
    if (!holder.Is(ErrorCode::kCorrupt)) co_return holder.ok() ? Overtaken() : holder.error();
  }
}

// If the store hides a root, the lack of the manifests before it shows every release that they are
// out of date. A sweep may have missed them.
Task<Status> Retire(Store& store, std::vector<std::string> manifests) {
  if (AbsenceIn(store) == Absence::kProved) co_return kOk;
  for (const std::string& name : manifests) {
    const Status erased = co_await Erase(store, name);
    if (erased.ok()) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "the backup is saved, but may not count, since {} cannot be removed: {}",
                        name, erased.error().message);
  }
  co_return kOk;
}

// Drives that are away can hide a rival's manifest, so then only the older manifests may go.
Task<Status> SweepWhatIsSafe(Backups backups, std::vector<CheckpointRef> saved) {
  Store& store = *backups.checkpoint->storage().store;
  if (backups.unrivalled.ok()) co_return co_await Sweep(backups.checkpoint);
  for (const CheckpointRef ref : saved) {
    if (ref.id >= backups.root.checkpoint.id) continue;
    CO_RETURN_IF_ERROR(co_await store.Delete({ManifestName(ref)}));
  }
  co_return backups.unrivalled;
}

// An older manifest is no mere garbage, since it would pass for the newest if a root were lost.
Task<Status> CheckRetired(Store& store, std::vector<CheckpointRef> saved, CheckpointRef own) {
  for (const CheckpointRef ref : saved) {
    if (ref.id >= own.id) continue;
    CO_ASSIGN_OR_RETURN(const bool stays, co_await store.Exists(ManifestName(ref), Lane::kBulk));
    if (stays) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "no later backup is safe until {} can be deleted", ManifestName(ref));
    }
  }
  co_return kOk;
}

// Follows the root that names `manifest` with more, until no rival's can replace the last, and
// that has a voucher.
Task<Result<Backups>> Settle(Storage storage, Manifest manifest, Status vouched,
                             std::vector<std::string>& replaced) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(Backups own, co_await LoadIfNewest(storage, manifest.ref));
    if (!vouched.Is(ErrorCode::kUnavailable) || replaced.size() >= kVoucherTries) {
      CO_ASSIGN_OR_RETURN(const bool swept, co_await SweepIfUnrivalled(own));
      if (swept && !vouched.ok()) {
        spdlog::warn("nothing vouches for this backup, so make another before a drive fails: {}",
                     vouched.error().message);
      }
      if (swept) co_return own;
    }
    // The next root hides this one, whoever ends up with it.
    manifest = Renumbered(std::move(manifest));
    CO_RETURN_IF_ERROR(co_await SaveInLittleRoom(*own.checkpoint, manifest));
    replaced.push_back(ManifestName(own.root.checkpoint));
    CO_RETURN_IF_ERROR(co_await CreateNextRoot(storage, own.root, manifest.ref, vouched));
  }
}

}  // namespace

Manifest Renumbered(Manifest manifest) {
  manifest.ref = {manifest.ref.id + 1, Executor::Current().Random()};
  manifest.closed_job_ticket = manifest.closed_job_ticket + kTicketsToARoot;
  manifest.cut.state.closed_blob_ticket = manifest.closed_job_ticket;
  return manifest;
}

Manifest Keeping(Manifest manifest, size_t count) {
  ClusterState& state = manifest.cut.state;
  while (state.pins.size() > count) state.pins.erase(state.pins.begin());
  if (!state.pins.empty()) state.horizon = state.pins.front().ts;
  return manifest;
}

Timestamp DrawTicket(const Manifest& next) {
  return next.closed_job_ticket - Duration(Executor::Current().Random() % kTicketsToARoot.count());
}

Error Overtaken() {
  return {ErrorCode::kConflict, "another backup to this store finished first; try again"};
}

Task<Status> SaveUnlessOvertaken(const Checkpoint& last, const Manifest& next) {
  CO_RETURN_IF_ERROR(co_await LoadIfNewest(last.storage(), last.manifest().ref));
  co_return co_await SaveManifest(last.storage(), next);
}

Task<Status> SaveInLittleRoom(const Checkpoint& last, const Manifest& next) {
  return DrawOnReserve(*last.storage().store, [&] { return SaveUnlessOvertaken(last, next); });
}

Task<Error> OvertakenOr(const Checkpoint& last, Error error) {
  const Result<Backups> newest = co_await LoadIfNewest(last.storage(), last.manifest().ref);
  co_return newest.Is(ErrorCode::kConflict) ? Overtaken() : error;
}

Task<Result<bool>> SweepIfUnrivalled(Backups& backups) {
  const Storage& storage = backups.checkpoint->storage();
  const CheckpointRef own = backups.root.checkpoint;
  DriveWatch drives(*storage.store);
  Status whole = co_await drives.Check();
  CO_ASSIGN_OR_RETURN(const std::vector<CheckpointRef> saved,
                      co_await ListManifests(*storage.store, Lane::kLog));
  // A later backup may have swept the rival's manifest.
  CO_RETURN_IF_ERROR(co_await LoadIfNewest(storage, own));
  const auto is_rival = [own](CheckpointRef ref) { return ref.id == own.id && ref != own; };
  if (std::ranges::any_of(saved, is_rival)) co_return false;
  if (whole.ok()) whole = co_await drives.AwaitFreshReport();
  backups.unrivalled = whole;
  // Garbage that stays costs only room, so it fails no backup.
  if (const Status swept = co_await SweepWhatIsSafe(backups, saved); !swept.ok()) {
    CO_RETURN_IF_ERROR(co_await CheckRetired(*storage.store, saved, own));
    spdlog::warn("some of the backup store's garbage stays for now: {}", swept.error().message);
  }
  co_return true;
}

Task<Result<Backups>> Commit(Backups last, Manifest manifest) {
  const Storage storage = last.checkpoint->storage();
  Status vouched = kOk;
  CO_RETURN_IF_ERROR(co_await CreateNextRoot(storage, last.root, manifest.ref, vouched));
  std::vector<std::string> replaced = {ManifestName(last.root.checkpoint)};
  Result<Backups> settled = co_await Settle(storage, manifest, vouched, replaced);
  const Timestamp ts = manifest.cut.time.ts;
  if (settled.Is(ErrorCode::kConflict) && ts > last.checkpoint->cut_ts()) {
    DriveWatch drives(*storage.store);
    const Status whole = co_await drives.AwaitFreshReport();
    CO_ASSIGN_OR_RETURN(Backups newest, co_await LoadBackups(storage));
    newest.unrivalled = whole;
    const auto& pins = newest.checkpoint->manifest().cut.state.pins;
    if (newest.checkpoint->id() > manifest.ref.id && std::ranges::count(pins, ts, &Pin::ts) > 0) {
      settled = newest;
    }
  }
  if (settled.ok()) CO_RETURN_IF_ERROR(co_await Retire(*storage.store, replaced));
  co_return settled;
}

}  // namespace varve
