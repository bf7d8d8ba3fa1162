#include "admin/claim.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "base/async.h"
#include "catalog/identity.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/drives.h"
#include "store/open_store.h"

namespace varve {
namespace {

constexpr std::string_view kBidPrefix = "probes/bid-";
// For a rival, or for a store that fails.
constexpr Duration kPatience = 15s;

// In a bid's name, the id comes next, and then a random number.
std::string BidPrefix(Purpose purpose) {
  return fmt::format("{}{}-", kBidPrefix, purpose == Purpose::kCluster ? "cluster" : "backups");
}

Task<Status> CheckHasNoId(Store& store) {
  for (const std::string_view name : {kIdentityName, kBackupIdName}) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await store.Exists(std::string(name), Lane::kLog));
    if (!exists) continue;
    co_return MakeError(ErrorCode::kInvalid, "the store already holds {}",
                        name == kIdentityName ? "a cluster" : "backups");
  }
  co_return kOk;
}

// Writes a bid, and then looks for any that lack `prefix`. So of two rivals, at least one sees the
// other. Fails with kExists if it does, and with kInvalid once the store is in use.
Task<Status> Bid(Store& store, std::string prefix, std::string own) {
  DriveWatch drives(store);
  CO_RETURN_IF_ERROR(co_await drives.Check());
  CO_RETURN_IF_ERROR(co_await store.CreateOnce(own, {}));
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kProbePrefix), "", Lane::kLog));
  for (const ObjectInfo& object : objects) {
    if (!object.name.starts_with(kBidPrefix) || object.name.starts_with(prefix)) continue;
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
  co_return co_await drives.AwaitFreshReport();
}

// Adds each bid to `sent`. No name is used twice, since a delete may land late.
Task<Status> BidUntilAlone(Store& store, std::string prefix, std::vector<std::string>& sent) {
  const Instant deadline = Now() + kPatience;
  for (Backoff backoff(50ms, 2s);; co_await backoff.Wait()) {
    sent.push_back(fmt::format("{}{:016x}", prefix, Executor::Current().Random()));
    const Instant began = Now();
    const Status alone = co_await Bid(store, prefix, sent.back());
    if (!alone.Is(ErrorCode::kExists) && !alone.Is(ErrorCode::kUnavailable)) co_return alone;
    if (began >= deadline) co_return Error{ErrorCode::kUnavailable, alone.error().message};
    std::ignore = co_await store.Delete(sent);
    // On a slow store, rivals would otherwise keep meeting.
    co_await Sleep(Jitter(std::min<Duration>(4 * Elapsed(began, Now()), 5s)));
  }
}

Task<> Withdraw(Store& store, std::vector<std::string> bids) {
  const Instant deadline = Now() + kPatience;
  for (Backoff backoff(50ms, 2s); Now() < deadline; co_await backoff.Wait()) {
    if ((co_await store.Delete(bids)).ok()) co_return;
  }
}

// MinIO can let a late create replace a rival's id, and all that the store holds is sealed with
// that. So only one id may be sent at all.
Task<Status> ClaimAlone(Store& store, std::string prefix, Task<Status> claim) {
  std::vector<std::string> bids;
  const Status alone = co_await BidUntilAlone(store, std::move(prefix), bids);
  Status claimed = alone;
  if (alone.ok()) claimed = co_await claim;
  const bool may_yet_land = alone.ok() && claimed.Is(ErrorCode::kUnavailable);
  if (!may_yet_land) co_await Withdraw(store, std::move(bids));
  co_return claimed;
}

}  // namespace

Task<Result<ClusterId>> ChooseBackupId(Store& store) {
  const ClusterId fresh{Executor::Current().Random()};
  if (AbsenceIn(store) != Absence::kReported) co_return fresh;
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kProbePrefix), "", Lane::kLog));
  for (const ObjectInfo& object : objects) {
    absl::string_view rest = object.name;
    if (!absl::ConsumePrefix(&rest, BidPrefix(Purpose::kBackups))) continue;
    if (ClusterId id; absl::SimpleHexAtoi(rest.substr(0, rest.find('-')), &id.value)) co_return id;
  }
  co_return fresh;
}

Task<Status> ClaimFor(Purpose purpose, ClusterId id, Store& store, Task<Status> claim) {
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
  const std::string prefix = fmt::format("{}{:016x}-", BidPrefix(purpose), id.value);
  Task<Status> guarded =
      creates_replace ? ClaimAlone(store, prefix, std::move(claim)) : std::move(claim);
  const Status claimed = co_await guarded;
  // The store is no longer empty, and that keeps the others out from now on.
  if (claimed.ok() || claimed.Is(ErrorCode::kInvalid)) std::ignore = co_await store.Delete({lock});
  co_return claimed;
}

}  // namespace varve
