#include "admin/backup_store.h"

#include "base/envelope.h"
#include "log/identity.h"
#include "log/roots.h"
#include "store/create.h"
#include "store/open_store.h"

namespace varve {
namespace {

constexpr std::string_view kName = "backup";

}  // namespace

Task<Result<ClusterId>> LoadBackupId(Store& store) {
  CO_ASSIGN_OR_RETURN(const Bytes object,
                      co_await store.Get(std::string(kName), {.durable = true}));
  co_return Unseal<ClusterId>({}, kName, object);
}

Task<Result<ClusterId>> ClaimBackupStore(Store& store) {
  const Result<ClusterId> found = co_await LoadBackupId(store);
  if (!found.Is(ErrorCode::kNotFound)) co_return found;
  const Result<Identity> cluster = co_await LoadIdentity(store);
  if (cluster.ok() || cluster.Is(ErrorCode::kInvalid)) {
    co_return MakeError(ErrorCode::kInvalid,
                        "a backup needs an empty store or one of backups, but this holds {}",
                        cluster.ok() ? "a cluster" : "something else");
  }
  if (!cluster.Is(ErrorCode::kNotFound)) co_return cluster.error();

  CO_RETURN_IF_ERROR(co_await ProbeStore(store));
  const ClusterId id{Executor::Current().Random()};
  CO_RETURN_IF_ERROR(
      co_await CreateExactly(store, std::string(kName), Seal({}, kName, id), Lane::kClient, 10s));
  co_return id;
}

Task<Result<std::shared_ptr<const Checkpoint>>> LoadBackups(Storage storage) {
  Roots roots(*storage.store, storage.cluster);
  const Result<Root> root = co_await roots.Newest();
  Manifest manifest;
  if (!root.Is(ErrorCode::kNotFound)) {
    CO_RETURN_IF_ERROR(root);
    CO_ASSIGN_OR_RETURN(manifest, co_await LoadManifest(storage, root->checkpoint));
  }
  co_return std::make_shared<const Checkpoint>(storage, std::move(manifest));
}

}  // namespace varve
