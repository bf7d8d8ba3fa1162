#include "admin/claim.h"

#include "store/create.h"
#include "store/open_store.h"

namespace varve {

Task<Status> ClaimFor(Purpose purpose, Store& store, Task<Status> claim) {
  const bool cluster = purpose == Purpose::kCluster;
  const std::string lock = fmt::format("{}claim", kProbePrefix);
  // Commands with the same purpose share it, so one that was killed does not hold up its next try.
  const Status locked = co_await CreateExactly(
      store, lock, Bytes::Copy(cluster ? "cluster" : "backups"), Lane::kLog, 10s);
  if (locked.Is(ErrorCode::kExists)) {
    co_return MakeError(ErrorCode::kInvalid,
                        "{} has begun to use this store. Use another store, or remove `{}` from "
                        "this one if that command was killed",
                        cluster ? "`varve backup`" : "`varve init` or `varve restore`", lock);
  }
  CO_RETURN_IF_ERROR(locked);
  const Status claimed = co_await claim;
  // The store is no longer empty, and that keeps the others out from now on.
  if (claimed.ok() || claimed.Is(ErrorCode::kInvalid)) std::ignore = co_await store.Delete({lock});
  co_return claimed;
}

}  // namespace varve
