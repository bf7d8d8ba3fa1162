#include "catalog/identity.h"

#include <algorithm>

#include "base/envelope.h"
#include "catalog/format2.h"
#include "catalog/roots.h"
#include "layers/checkpoint.h"
#include "store/absence.h"
#include "store/create.h"
#include "store/date.h"

namespace varve {
namespace {

Error Taken() { return {ErrorCode::kInvalid, "the store already holds a cluster"}; }

// Why a store has no identity.
Task<Error> ExplainAbsence(Store& store) {
  CO_ASSIGN_OR_RETURN(auto objects, co_await store.List("", "", Lane::kLog));
  const auto under = [](std::string_view prefix) {
    return [prefix](const ObjectInfo& object) { return object.name.starts_with(prefix); };
  };
  std::erase_if(objects, under("probes/"));  // A start-up trial may have left them.
  if (objects.empty()) {
    co_return Error{ErrorCode::kNotFound, "the store is empty; make a cluster with `varve init`"};
  }
  const auto lists = [&](std::string_view name) {
    return std::ranges::count(objects, name, &ObjectInfo::name) > 0;
  };
  if (lists(kIdentityName)) {
    co_return MakeError(ErrorCode::kUnavailable, "the store lists `{}`, but does not give it",
                        kIdentityName);
  }
  if (!lists(kBackupIdName) && std::ranges::any_of(objects, under(kRootPrefix))) {
    co_return MissingFrom(
        store, fmt::format("the store has roots, but has lost the object `{}`, or `{}` if it holds "
                           "backups. Put that back from a copy, or use another store",
                           kIdentityName, kBackupIdName));
  }
  co_return MakeError(ErrorCode::kInvalid,
                      "the store holds no Varve cluster, but is not empty: it has {}",
                      Quoted(objects.front().name));
}

}  // namespace

Task<Status> CheckUnclaimed(Store& store) {
  const Result<Identity> found = co_await LoadIdentity(store);
  if (found.Is(ErrorCode::kNotFound)) co_return kOk;
  CO_RETURN_IF_ERROR(found);
  if (const auto roots = co_await ListRoots(store); roots.ok() && roots->empty()) {
    co_return MakeError(
        ErrorCode::kInvalid,
        "the store already holds a cluster, but no root of it. If an `init`, a "
        "`restore` or a `clone` was interrupted here, empty the store and run it again");
  }
  co_return Taken();
}

Task<Status> ClaimStore(Store& store, Identity identity) {
  CO_RETURN_IF_ERROR(co_await CheckUnclaimed(store));
  const Status created = co_await CreateExactly(store, std::string(kIdentityName),
                                                Seal({}, kIdentityName, identity), Lane::kLog, 10s);
  co_return created.Is(ErrorCode::kExists) ? Taken() : created;
}

Task<Result<std::optional<Site>>> FindSite(Store& store, std::string url) {
  if (url.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const Site site, co_await Locate(store, url, std::string(kIdentityName)));
  co_return site;
}

Task<Result<std::vector<Round>>> MakeFirstRounds(Store& store, ClusterId cluster) {
  if (!NeedsLatches(store)) co_return std::vector<Round>();
  std::vector<Latch> made;
  CO_RETURN_IF_ERROR(co_await MakeLatches(store, cluster, 0, 2 * kRounds, made));
  co_return TakeRounds(made);
}

Task<Status> WriteFirstRoot(Store& store, ClusterId cluster, Settings settings, Timestamp ts,
                            Timestamp horizon, Tree tree, std::optional<Timestamp> restored_on,
                            std::vector<Round> rounds, FormatNumber format,
                            std::optional<Site> site, std::vector<FeedCursor> cursors,
                            std::vector<IndexDefinition> indexes) {
  ClusterState state{.settings = settings, .horizon = std::min(horizon, ts)};
  state.format = format;
  state.cursors = std::move(cursors);
  state.indexes = std::move(indexes);
  state.timeline.spans = {{.until = ts}};
  state.calendar.lines = {Calendar::Line::Quiet({})};
  if (restored_on) {
    state.lost_history = {ts + 1us, Timestamp::Max()};
    state.restored_on = *restored_on;
  }
  if (site) state.Reside(0, *site);
  const Manifest manifest{.ref = {.nonce = Executor::Current().Random()},
                          .cut = {.time = {ts}, .state = state},
                          .tree = std::move(tree)};
  CO_RETURN_IF_ERROR(co_await SaveManifest({.store = &store, .cluster = cluster}, manifest));
  Roots roots(store, cluster);
  CO_RETURN_IF_ERROR(
      co_await roots.Publish({.checkpoint = manifest.ref, .rounds = std::move(rounds)}));
  co_return kOk;
}

Task<Status> InitCluster(Store& store, Identity identity, Settings settings, std::string url) {
  CO_RETURN_IF_ERROR(co_await ClaimStore(store, identity));
  CO_ASSIGN_OR_RETURN(const std::optional<Site> site, co_await FindSite(store, std::move(url)));
  CO_ASSIGN_OR_RETURN(std::vector<Round> rounds, co_await MakeFirstRounds(store, identity.id));
  const Timestamp now = EarlierDate(store);
  co_return co_await WriteFirstRoot(store, identity.id, settings, now, now - settings.retention, {},
                                    std::nullopt, std::move(rounds), NewestFormat(), site);
}

Result<Identity> UnsealIdentity(const Bytes& object) {
  return Unseal<Identity, format2::Identity>({}, kIdentityName, object);
}

Task<Result<Identity>> ReadIdentity(Store& store) {
  CO_ASSIGN_OR_RETURN(
      const Bytes object,
      co_await store.Get(std::string(kIdentityName), {.lane = Lane::kLog, .durable = true}));
  co_return UnsealIdentity(object);
}

Task<Result<Identity>> LoadIdentity(Store& store) {
  Result<Identity> identity = co_await ReadIdentity(store);
  if (!identity.Is(ErrorCode::kNotFound)) co_return identity;
  const Error why = co_await ExplainAbsence(store);
  // Another process may have just made it.
  if (why.code == ErrorCode::kUnavailable) identity = co_await ReadIdentity(store);
  co_return identity.ok() ? identity : why;
}

Task<Status> SaveOrigin(Store& store, ClusterId cluster, Origin origin) {
  co_return co_await CreateExactly(store, std::string(kOriginName),
                                   Seal(cluster, kOriginName, origin), Lane::kLog, 10s);
}

Task<Result<std::optional<Origin>>> LoadOrigin(Store& store, ClusterId cluster) {
  const Result<Bytes> object = co_await store.Get(std::string(kOriginName), {.lane = Lane::kLog});
  if (object.Is(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(object);
  CO_ASSIGN_OR_RETURN(const Origin origin,
                      (Unseal<Origin, format2::Origin>(cluster, kOriginName, *object)));
  co_return origin;
}

}  // namespace varve
