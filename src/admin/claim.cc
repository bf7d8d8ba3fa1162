#include "admin/claim.h"

#include <algorithm>

#include "base/async.h"
#include "catalog/identity.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/open_store.h"

namespace varve {
namespace {

constexpr std::string_view kBidPrefix = "probes/bid-";
constexpr Duration kRivalPatience = 15s;

Task<Status> CheckHasNoId(Store& store) {
  for (const std::string_view name : {kIdentityName, kBackupIdName}) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await store.Exists(std::string(name), Lane::kLog));
    if (!exists) continue;
    co_return MakeError(ErrorCode::kInvalid, "the store already holds {}",
                        name == kIdentityName ? "a cluster" : "backups");
  }
  co_return kOk;
}

// Writes a bid, and then looks for others. So of two rivals, at least one sees the other. Fails
// with kExists if it does, and with kInvalid once the store is in use.
Task<Status> Bid(Store& store, std::string own) {
  CO_RETURN_IF_ERROR(co_await store.CreateOnce(own, {}));
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kProbePrefix), "", Lane::kLog));
  for (const ObjectInfo& object : objects) {
    if (!object.name.starts_with(kBidPrefix) || object.name == own) continue;
    // Losers need not wait for each other.
    CO_RETURN_IF_ERROR(co_await CheckHasNoId(store));
    co_return MakeError(ErrorCode::kExists,
                        "another command has begun to use this store. Try again, or remove `{}` "
                        "from the store if that command was killed",
                        object.name);
  }
  if (std::ranges::count(objects, own, &ObjectInfo::name) == 0) {
    co_return MissingFrom(store, fmt::format("the store does not list {}", own));
  }
  co_return co_await store.CheckWhole();
}

// MinIO can let a late create replace a rival's id, and all that the store holds is sealed with
// that. So only one command may send such a create at all.
Task<Status> ClaimAlone(Store& store, Task<Status> claim) {
  const Instant deadline = Now() + kRivalPatience;
  for (Backoff backoff(50ms, 2s);; co_await backoff.Wait()) {
    const std::string bid = fmt::format("{}{:016x}", kBidPrefix, Executor::Current().Random());
    const Instant began = Now();
    const Status alone = co_await Bid(store, bid);
    Status claimed = alone;
    if (alone.ok()) claimed = co_await claim;
    const bool may_yet_land = alone.ok() && claimed.Is(ErrorCode::kUnavailable);
    if (!may_yet_land) std::ignore = co_await store.Delete({bid});
    if (!alone.Is(ErrorCode::kExists)) co_return claimed;
    if (began >= deadline) co_return Error{ErrorCode::kUnavailable, alone.error().message};
    // On a slow store, rivals would otherwise keep meeting.
    co_await Sleep(Jitter(std::min<Duration>(4 * Elapsed(began, Now()), 5s)));
  }
}

}  // namespace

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
  const bool creates_replace = AbsenceIn(store) == Absence::kReported;
  Task<Status> guarded = creates_replace ? ClaimAlone(store, std::move(claim)) : std::move(claim);
  const Status claimed = co_await guarded;
  // The store is no longer empty, and that keeps the others out from now on.
  if (claimed.ok() || claimed.Is(ErrorCode::kInvalid)) std::ignore = co_await store.Delete({lock});
  co_return claimed;
}

}  // namespace varve
