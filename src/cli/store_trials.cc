#include "cli/store_trials.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "catalog/identity.h"

namespace varve {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kRetryInterval = 2s;
constexpr Duration kTrialInterval = 30s;
// A change of policy may be undone, or take a moment to reach every server.
constexpr Duration kRefusalPatience = 10s;

// These stay out of the log's way. A listing that falls short for a moment, as while a drive fails,
// is no reason to stop a running cluster.
constexpr TrialOptions kSmallTrial{.heats = 1, .lane = Lane::kClient, .lists = false};
constexpr TrialOptions kTrialAfterOutage{.lane = Lane::kClient, .lists = false};

// MinIO refuses the key for every write while its drive is read-only. That is an outage, through
// which the node can still serve reads.
Task<bool> IsReadOnly(Store& store) {
  const std::string probe = fmt::format("{}{:016x}", kProbePrefix, Executor::Current().Random());
  if ((co_await store.Create(probe, {}, Lane::kClient)).ok()) {
    std::ignore = co_await store.Delete({probe});
    co_return false;
  }
  co_return (co_await store.Get(std::string(kIdentityName), {})).ok();
}

// Returns once the store takes the key again, or fails.
Task<Status> OutwaitRefusal(Store& store) {
  for (Instant began = Now();; co_await Sleep(kRetryInterval)) {
    const Status tried = co_await TryOutClusterStore(store, kSmallTrial);
    if (tried.Is(ErrorCode::kInvalid)) co_return tried;
    if (tried.ok() || store.TakeRefusal() != Refusal::kKey) co_return kOk;
    if (co_await IsReadOnly(store)) began = Now();
    if (Now() >= began + kRefusalPatience) co_return tried;
    spdlog::warn("{}", tried.error().message);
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
      co_await lacked_id || co_await LacksId(store) || store.TakeRefusal() == Refusal::kPlace;
  if (!was_away) co_return tried;
  co_return MakeError(ErrorCode::kUnavailable,
                      "the store's bucket or its id went missing during its trial, as when a drive "
                      "is away");
}

Task<Error> WatchStore(Store& store, bool tried_out, std::function<bool()> leading) {
  // MinIO must restart to take another pool, so an outage is when a store is likeliest to change.
  bool was_down = false;
  for (Instant tried_at = Now();; co_await Sleep(kLookInterval)) {
    if (store.TakeRefusal() == Refusal::kKey) CO_RETURN_IF_ERROR(co_await OutwaitRefusal(store));
    was_down = was_down || store.outage();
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
