#include "admin/backup_store.h"

#include <array>

#include <absl/container/flat_hash_map.h>

#include "admin/claim.h"
#include "base/envelope.h"
#include "catalog/identity.h"
#include "store/create.h"
#include "store/open_store.h"

namespace varve {
namespace {

Error Lost(std::string_view what) {
  return MakeError(ErrorCode::kCorrupt,
                   "the backup store has lost {}, so nothing was changed. Put it back from a copy, "
                   "or back up to an empty store",
                   what);
}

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
    co_return Lost(
        fmt::format("every root from {} on, though it has {}", RootName(1), later.back().name));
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
  const ClusterId id{Executor::Current().Random()};
  CO_RETURN_IF_ERROR(co_await ClaimFor(Purpose::kBackups, store, SaveBackupId(store, id)));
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
    co_return Lost(fmt::format("{}, or else {}, which replaced it", ManifestName(root.checkpoint),
                               RootName(root.number + 1)));
  }
  CO_RETURN_IF_ERROR(manifest);
  co_return Backups{root, std::make_shared<const Checkpoint>(storage, *std::move(manifest))};
}

}  // namespace

Task<Result<ClusterId>> LoadBackupId(Store& store) {
  const Result<Bytes> object = co_await store.Get(std::string(kBackupIdName), {.durable = true});
  if (object.ok()) co_return Unseal<ClusterId>({}, kBackupIdName, *object);
  if (object.Is(ErrorCode::kNotFound)) {
    const Status other = co_await CheckUnclaimed(store);
    if (!other.Is(ErrorCode::kInvalid)) CO_RETURN_IF_ERROR(other);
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
  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> numbers, co_await ListRoots(store));
  // A listing that comes back short must not hide a root either.
  Root listed;
  if (!numbers.empty()) {
    CO_ASSIGN_OR_RETURN(listed, co_await LoadRoot(store, storage.cluster, numbers.back()));
  }
  Roots roots(store, storage.cluster, listed);
  CO_ASSIGN_OR_RETURN(Root root, co_await roots.Advance());
  for (;;) {
    const Result<Backups> backups = co_await LoadAt(storage, root);
    if (!backups.Is(ErrorCode::kCorrupt)) co_return backups;
    // Another backup may have finished meanwhile, and swept what this root refers to.
    CO_ASSIGN_OR_RETURN(const Root newest, co_await roots.Advance());
    if (newest.number == root.number) co_return backups;
    root = newest;
  }
}

Task<Status> CheckNothingIsLost(const Backups& backups) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await backups.checkpoint->storage().store->List("", "", {}));
  absl::flat_hash_map<std::string_view, uint64_t> sizes;
  for (const ObjectInfo& object : objects) sizes[object.name] = object.size;
  const auto expect = [&](const std::string& name, std::optional<uint64_t> size = {}) -> Status {
    const auto found = sizes.find(name);
    if (found == sizes.end()) return Lost(name);
    if (!size || found->second == *size) return kOk;
    return Lost(fmt::format("{}: it has {} bytes in place of {}", name, found->second, *size));
  };

  for (int64_t number = 1; number <= backups.root.number; ++number) {
    CO_RETURN_IF_ERROR(expect(RootName(number)));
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
