#include "log/identity.h"

#include <algorithm>

#include "base/envelope.h"
#include "layers/checkpoint.h"
#include "log/roots.h"
#include "store/create.h"
#include "store/date.h"

namespace varve {
namespace {

constexpr std::string_view kName = "cluster";

// Fails unless the store is empty, but for what a start-up probe may have left.
Task<Status> CheckEmpty(Store& store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await store.List("", "", Lane::kLog));
  for (const ObjectInfo& object : objects) {
    if (object.name.starts_with("probes/")) continue;
    co_return MakeError(ErrorCode::kInvalid,
                        "the store holds no Varve cluster, but is not empty: it has {}",
                        Quoted(object.name));
  }
  co_return kOk;
}

}  // namespace

Task<Status> ClaimStore(Store& store, Identity identity) {
  const Error taken{ErrorCode::kInvalid, "the store already holds a cluster"};
  const Result<Identity> found = co_await LoadIdentity(store);
  if (!found.Is(ErrorCode::kNotFound)) co_return found.ok() ? taken : found.error();
  const Status created =
      co_await CreateExactly(store, std::string(kName), Seal({}, kName, identity), Lane::kLog, 10s);
  co_return created.Is(ErrorCode::kExists) ? taken : created;
}

Task<Status> WriteFirstRoot(Store& store, ClusterId cluster, Settings settings, Timestamp ts,
                            Timestamp horizon, Tree tree) {
  const Manifest manifest{
      .ref = {.nonce = Executor::Current().Random()},
      .cut = {.time = {ts}, .state = {.settings = settings, .horizon = std::min(horizon, ts)}},
      .tree = std::move(tree)};
  CO_RETURN_IF_ERROR(co_await SaveManifest({.store = &store, .cluster = cluster}, manifest));
  Roots roots(store, cluster);
  CO_RETURN_IF_ERROR(co_await roots.Publish({.checkpoint = manifest.ref}));
  co_return kOk;
}

Task<Status> InitCluster(Store& store, Identity identity, Settings settings) {
  CO_RETURN_IF_ERROR(co_await ClaimStore(store, identity));
  const Timestamp now = EarlierDate(store);
  co_return co_await WriteFirstRoot(store, identity.id, settings, now, now - settings.retention,
                                    {});
}

Task<Result<Identity>> LoadIdentity(Store& store) {
  const Result<Bytes> object =
      co_await store.Get(std::string(kName), {.lane = Lane::kLog, .durable = true});
  if (object.Is(ErrorCode::kNotFound)) {
    CO_RETURN_IF_ERROR(co_await CheckEmpty(store));
    co_return Error{ErrorCode::kNotFound, "the store is empty; make a cluster with `varve init`"};
  }
  CO_RETURN_IF_ERROR(object);
  co_return Unseal<Identity>({}, kName, *object);
}

}  // namespace varve
