#include "cluster/deputies/ages.h"

#include "base/hooks.h"
#include "catalog/identity.h"
#include "store/date.h"

namespace varve {
namespace {

constexpr Duration kStorePatience = 3s;
constexpr Duration kRetryPause = 10ms;

}  // namespace

Task<> KeepAgesDated(NodeContext& node) {
  ProofDemand& demand = node.shared.date_demand;
  Store& store = *node.shared.environment.storage.store;
  for (Instant covered = kLongAgo;;) {
    co_await demand.Beyond(covered);
    if (Now() <= demand.newest()) co_await SleepUntil(demand.newest() + 1ns);
    const Instant asked_at = Now();
    const Result<bool> answer = co_await store.Exists(std::string(kIdentityName), Lane::kLog)
                                    .OrAt(asked_at + kStorePatience, TimedOut());
    if (!answer.ok()) {
      node.replica.FailOwnDate(answer.error());
      co_await SleepUntil(asked_at + kRetryPause);
      continue;
    }
    REACHED("deputies.age_dated");
    covered = asked_at;
    node.replica.SetOwnDate({asked_at, DateOf(store)});
  }
}

}  // namespace varve
