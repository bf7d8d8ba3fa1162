#include "cli/store_trials.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "catalog/identity.h"
#include "store/drives.h"

namespace varve {
namespace {

Counter key_refusals("store_key_refusals", "Trials in which the store refused this node's key");

constexpr Duration kLookInterval = 100ms;
constexpr Duration kRetryInterval = 2s;
constexpr Duration kTrialInterval = 30s;
// A change of policy may be undone, or take a moment to reach every server.
constexpr Duration kRefusalPatience = 10s;

// These stay out of the log's way. A listing that falls short for a moment, as while a drive fails,
// is no reason to stop a running cluster.
constexpr TrialOptions kSmallTrial{.heats = 1, .lane = Lane::kClient, .lists = false};
constexpr TrialOptions kTrialAfterOutage{.lane = Lane::kClient, .lists = false};

Task<Status> TryKey(Store& store, std::string probe) {
  const Status created = co_await store.Create(probe, {}, Lane::kClient);
  if (!created.Is(ErrorCode::kExists)) CO_RETURN_IF_ERROR(created);
  CO_RETURN_IF_ERROR(co_await store.Delete({probe}));
  CO_RETURN_IF_ERROR(co_await store.Get(std::string(kIdentityName), {}));
  co_return kOk;
}

// Other sources give a running node a new key. One in variables takes a restart, which helps only
// once their file has changed.
Task<Status> OutwaitRefusal(Store& store, std::function<bool()> key_renewed) {
  // One name serves, since the key may be unable to delete it.
  const std::string probe = fmt::format("{}{:016x}", kProbePrefix, Executor::Current().Random());
  for (const Instant began = Now();; co_await Sleep(kRetryInterval)) {
    const Status tried = co_await TryKey(store, probe);
    if (tried.ok() || store.TakeRefusal() != Refusal::kKey) co_return kOk;
    key_refusals.Add();
    if (Now() >= began + kRefusalPatience && key_renewed()) co_return tried;
    spdlog::warn("{}. To take up a new key from variables, restart this node",
                 tried.error().message);
  }
}

Task<bool> LacksId(Store& store) {
  co_return (co_await store.Get(std::string(kIdentityName), {})).Is(ErrorCode::kNotFound);
}

}  // namespace

Task<Status> TryOutClusterStore(Store& store, TrialOptions trial) {
  trial.passed_before = true;
  TaskScope scope;
  const Future<bool> lacked_id = Start(scope, LacksId(store));
  const Status tried = co_await TryOutStore(store, trial);
  if (!tried.Is(ErrorCode::kInvalid)) co_return tried;
  const bool was_away =
      co_await lacked_id || co_await LacksId(store) || store.TakeRefusal() == Refusal::kBucket;
  if (!was_away) co_return tried;
  co_return MakeError(ErrorCode::kNotFound,
                      "the store's bucket or its id went missing during its trial, as when a drive "
                      "is away");
}

Task<Error> WatchStore(Store& store, bool tried_out, std::function<bool()> leading,
                       std::function<bool()> key_renewed) {
  TaskScope scope;
  scope.Spawn(HealAfterOutages(store, leading));
  // MinIO must restart to take another pool, so an outage is when a store is likeliest to change.
  bool was_down = false;
  for (Instant tried_at = Now();; co_await Sleep(kLookInterval)) {
    if (store.TakeRefusal() == Refusal::kKey)
      CO_RETURN_IF_ERROR(co_await OutwaitRefusal(store, key_renewed));
    if (store.outage()) {
      was_down = true;
      continue;
    }
    const Duration interval = tried_out && !was_down ? kTrialInterval : kRetryInterval;
    if (Now() < tried_at + interval || (tried_out && !leading())) continue;

    TrialOptions trial;
    if (tried_out) trial = was_down ? kTrialAfterOutage : kSmallTrial;
    const Status tried = co_await TryOutClusterStore(store, trial);
    tried_at = Now();
    if (tried.Is(ErrorCode::kInvalid)) co_return tried.error();
    if (!tried.ok()) continue;
    was_down = false;
    if (!std::exchange(tried_out, true)) spdlog::info("the store has passed its trial");
  }
}

}  // namespace varve
