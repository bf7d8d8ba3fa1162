#include "admin/backup_store.h"

#include <array>
#include <ranges>

#include <absl/container/flat_hash_map.h>

#include "admin/claim.h"
#include "base/envelope.h"
#include "catalog/identity.h"
#include "compaction/jobs.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/drives.h"
#include "store/open_store.h"

namespace varve {
namespace {

std::string Loss(std::string_view what) {
  return fmt::format(
      "the backup store has lost {}, so nothing was changed. Put it back from a copy, or back up "
      "to an empty store",
      what);
}

Error Lost(const Store& store, std::string_view what) { return MissingFrom(store, Loss(what)); }

// With no root, a store can hold only checkpoint 0, which is empty, and the tables and blobs of a
// first backup by release 0.1.0 that failed.
Task<Status> CheckNeverHadRoot(Store& store) {
  constexpr ObjectId kLastOfFirstBackup{{1}, UINT64_MAX};
  const std::array innocent = {ManifestName({{0}, UINT64_MAX}),
                               ObjectName(ObjectKind::kTable, kLastOfFirstBackup),
                               ObjectName(ObjectKind::kBlob, kLastOfFirstBackup)};
  for (const std::string& name : innocent) {
    CO_ASSIGN_OR_RETURN(const auto later,
                        co_await store.List(name.substr(0, name.find('/') + 1), name, {}));
    if (later.empty()) continue;
    co_return Lost(store, fmt::format("every root from {} on, though it has {}", RootName(1),
                                      later.back().name));
  }
  co_return kOk;
}

Task<Status> CheckIsEmpty(Store& store) {
  const Result<Identity> cluster = co_await LoadIdentity(store);
  if (cluster.ok() || cluster.Is(ErrorCode::kInvalid)) {
    co_return MakeError(ErrorCode::kInvalid,
                        "a backup needs an empty store or one of backups, but {}",
                        cluster.ok() ? "this holds a cluster" : cluster.error().message);
  }
  if (cluster.Is(ErrorCode::kNotFound)) co_return kOk;
  co_return cluster.error();
}

Task<Status> SaveBackupId(Store& store, ClusterId id) {
  CO_RETURN_IF_ERROR(co_await CheckIsEmpty(store));
  co_return co_await CreateExactly(store, std::string(kBackupIdName), Seal({}, kBackupIdName, id),
                                   Lane::kClient, 10s);
}

Task<Result<ClusterId>> MakeBackupStore(Store& store) {
  // The trial writes, so it must not run in a store that holds something else.
  CO_RETURN_IF_ERROR(co_await CheckIsEmpty(store));
  CO_RETURN_IF_ERROR(co_await TryOutStore(store));
  CO_ASSIGN_OR_RETURN(const ClusterId id, co_await ChooseBackupId(store));
  CO_RETURN_IF_ERROR(co_await ClaimFor(Purpose::kBackups, id, store, SaveBackupId(store, id)));
  co_return id;
}

Task<Result<Backups>> LoadAt(Storage storage, Root root) {
  Result<Manifest> manifest = Manifest();
  if (root.number == 0) {
    CO_RETURN_IF_ERROR(co_await CheckNeverHadRoot(*storage.store));
  } else {
    manifest = co_await LoadManifest(storage, root.checkpoint);
  }
  if (manifest.Is(ErrorCode::kNotFound)) {
    co_return Lost(*storage.store,
                   fmt::format("{}, or else {}, which replaced it", ManifestName(root.checkpoint),
                               RootName(root.number + 1)));
  }
  CO_RETURN_IF_ERROR(manifest);
  co_return Backups{root, std::make_shared<const Checkpoint>(storage, *std::move(manifest))};
}

// Whether a root that fails its checksum is otherwise whole, and names no manifest of this store.
Task<Result<bool>> MayBeStray(Store& store, int64_t number) {
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await store.Get(RootName(number), {Lane::kLog}));
  if (object.size() < internal::kEnvelopeHeaderBytes) co_return false;
  const Result<Root> root = Decode<Root>(object.Slice(internal::kEnvelopeHeaderBytes));
  if (!root.ok() || root->number != number) co_return false;
  CO_ASSIGN_OR_RETURN(const bool has_manifest,
                      co_await store.Exists(ManifestName(root->checkpoint), Lane::kLog));
  co_return !has_manifest;
}

struct NewestRoot {
  Root root;
  // Why a later one was passed over, if one was. It is damaged, and no stray, if it has swept
  // `root`'s manifest.
  std::optional<Error> doubt;
};

Task<Result<NewestRoot>> FindNewestRoot(Store& store, ClusterId id) {
  CO_ASSIGN_OR_RETURN(std::vector<int64_t> numbers, co_await ListRoots(store));
  // A listing that comes back short must not hide a root either.
  for (int64_t next = numbers.empty() ? 1 : numbers.back() + 1;; ++next) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await store.Exists(RootName(next), Lane::kLog));
    if (!exists) break;
    numbers.push_back(next);
  }
  NewestRoot newest;
  for (const int64_t number : numbers | std::views::reverse) {
    const Result<Root> root = co_await LoadRoot(store, id, number);
    if (root.ok()) co_return NewestRoot{*root, newest.doubt};
    if (!root.Is(ErrorCode::kCorrupt)) co_return root.error();
    CO_ASSIGN_OR_RETURN(const bool stray, co_await MayBeStray(store, number));
    if (!stray) co_return root.error();
    newest.doubt = root.error();
  }
  co_return newest;
}

}  // namespace

Task<Result<ClusterId>> LoadBackupId(Store& store) {
  const Result<Bytes> object = co_await store.Get(std::string(kBackupIdName), {.durable = true});
  if (object.ok()) co_return Unseal<ClusterId>({}, kBackupIdName, *object);
  if (object.Is(ErrorCode::kNotFound)) {
    const Status other = co_await CheckUnclaimed(store);
    if (!other.Is(ErrorCode::kInvalid)) CO_RETURN_IF_ERROR(other);
  } else if (const Result<Identity> cluster = co_await LoadIdentity(store); cluster.ok()) {
    // The name may be that of a folder.
    co_return Error{ErrorCode::kNotFound, "the store holds a cluster"};
  }
  co_return object.error();
}

Task<Result<ClusterId>> ClaimBackupStore(Store& store) {
  const Result<ClusterId> found = co_await LoadBackupId(store);
  if (found.ok()) {
    // It may have changed since the last backup. If it is full, this backup's sweep may free room.
    const Status tried = co_await TryOutStore(store);
    if (!tried.Is(ErrorCode::kFull)) CO_RETURN_IF_ERROR(tried);
  }
  if (!found.Is(ErrorCode::kNotFound)) co_return found;
  const Result<ClusterId> made = co_await MakeBackupStore(store);
  if (!made.Is(ErrorCode::kInvalid) && !made.Is(ErrorCode::kExists)) co_return made;
  // Another first backup may have just made it.
  const Result<ClusterId> rivals = co_await LoadBackupId(store);
  co_return rivals.ok() ? rivals : made;
}

Task<Result<Backups>> LoadBackups(Storage storage) {
  Store& store = *storage.store;
  CO_ASSIGN_OR_RETURN(NewestRoot newest, co_await FindNewestRoot(store, storage.cluster));
  for (;;) {
    const Root root = newest.root;
    const Result<Backups> backups = co_await LoadAt(storage, root);
    if (backups.ok()) co_return backups;
    // Another backup may have finished meanwhile, and swept what this root refers to.
    CO_ASSIGN_OR_RETURN(newest, co_await FindNewestRoot(store, storage.cluster));
    if (newest.root.checkpoint == root.checkpoint) co_return newest.doubt.value_or(backups.error());
  }
}

std::string VoucherName(CheckpointRef manifest) { return DeltaName(VoucherOf(manifest)); }

Task<Result<Backups>> LoadAndVouch(Storage storage) {
  Store& store = *storage.store;
  CO_ASSIGN_OR_RETURN(Backups backups, co_await LoadBackups(storage));
  if (AbsenceIn(store) == Absence::kProved) co_return backups;
  const Result<Bytes> voucher =
      co_await store.Get(VoucherName(backups.root.checkpoint), {.changes = true});
  if (voucher.ok() && voucher->empty()) co_return backups;
  DriveWatch drives(store);
  Status whole = co_await drives.Check();
  CO_ASSIGN_OR_RETURN(backups, co_await LoadBackups(storage));
  if (whole.ok()) whole = co_await drives.AwaitFreshReport();
  backups.latest = whole;
  co_return backups;
}

Task<Result<bool>> WasPassedOver(const Backups& backups, int64_t number) {
  if (number > backups.root.number) co_return true;
  const Storage& storage = backups.checkpoint->storage();
  std::vector<CheckpointId> neighbours;
  for (const int64_t step : std::array{-1, 1}) {
    for (int64_t next = number + step; next >= 1 && next <= backups.root.number; next += step) {
      const Result<Root> root = co_await LoadRoot(*storage.store, storage.cluster, next);
      if (root.Is(ErrorCode::kNotFound) || root.Is(ErrorCode::kCorrupt)) continue;
      CO_RETURN_IF_ERROR(root);
      neighbours.push_back(root->checkpoint.id);
      break;
    }
  }
  co_return neighbours.size() == 2 && neighbours[0] + 1 == neighbours[1];
}

Task<Status> CheckNothingIsLost(const Backups& backups) {
  Store& store = *backups.checkpoint->storage().store;
  CO_ASSIGN_OR_RETURN(const auto objects, co_await store.List("", "", {}));
  absl::flat_hash_map<std::string_view, uint64_t> sizes;
  for (const ObjectInfo& object : objects) sizes[object.name] = object.size;
  const auto expect = [&](const std::string& name, uint64_t size) -> Status {
    const auto found = sizes.find(name);
    if (found == sizes.end()) return Lost(store, name);
    if (found->second == size) return kOk;
    return Error{ErrorCode::kCorrupt, Loss(fmt::format("{}: it has {} bytes in place of {}", name,
                                                       found->second, size))};
  };

  for (int64_t number = 1; number <= backups.root.number; ++number) {
    if (sizes.contains(RootName(number))) continue;
    CO_ASSIGN_OR_RETURN(const bool passed_over, co_await WasPassedOver(backups, number));
    if (!passed_over) co_return Lost(store, RootName(number));
  }
  const Tree& tree = backups.checkpoint->manifest().tree;
  for (const Run& run : tree.row_runs) {
    for (const TableInfo& table : run.tables) {
      CO_RETURN_IF_ERROR(expect(ObjectName(ObjectKind::kTable, table.id), table.size));
    }
  }
  for (const BlobInfo& blob : tree.blobs) {
    CO_RETURN_IF_ERROR(expect(ObjectName(ObjectKind::kBlob, blob.id), blob.size));
  }
  co_return kOk;
}

std::optional<ClusterId> SourceOf(const Pin& backup, const Manifest& manifest) {
  // That release put the checkpoint's id here. A cluster's is 64 random bits.
  if (backup.id > 0 && backup.id <= manifest.ref.id.value) return std::nullopt;
  return ClusterId{static_cast<uint64_t>(backup.id)};
}

}  // namespace varve
