#include "cluster/deputies/ages.h"

#include "base/codec.h"
#include "base/hooks.h"
#include "catalog/identity.h"
#include "cluster/context/ask.h"
#include "cluster/messages/deputies.h"
#include "store/date.h"

namespace varve {
namespace {

constexpr Duration kPatience = 3s;
// The leader is asked too once the store has been silent for this long.
constexpr Duration kLateAfter = 250ms;
// Each question to the leader takes a link of its own.
constexpr Duration kRetryPause = 50ms;

using Date = std::optional<Timestamp>;

Task<Date> AskLeaderForDate(NodeContext& node) {
  const View& view = node.replica.view();
  if (view.leading || view.leadership->peer_address.empty()) co_return std::nullopt;
  const std::optional<Bytes> message =
      co_await AskOnce(*node.shared.environment.transport, view.leadership->peer_address,
                       PeerService::kDeputy, Encode(ToDeputy(AskForDate{})), kPatience);
  if (!message) co_return std::nullopt;
  const Result<DeputyAnswer> answer = Decode<DeputyAnswer>(*message);
  co_return answer.ok() ? answer->store_date : std::nullopt;
}

// Sets `found` only if there is a date.
Task<> AskStore(Store& store, Promise<Date> found, Promise<bool> answered) {
  const Date date = co_await ReadStoreDate(store);
  if (date) found.Set(date);
  answered.Set(date.has_value());
}

Task<> AskLeaderInstead(NodeContext& node, Promise<Date> found, Future<bool> store_answered) {
  const Instant began = Now();
  if (co_await std::move(store_answered).OrAt(began + kLateAfter, false)) co_return;
  const bool store_failed = Now() < began + kLateAfter;
  co_await SleepUntil(began + kRetryPause);
  const Date date = co_await AskLeaderForDate(node);
  if (date) REACHED("deputies.age_dated_by_leader");
  if (date || store_failed) found.Set(date);
}

Task<Date> FindDate(NodeContext& node) {
  const Promise<Date> found;
  const Promise<bool> store_answered;
  TaskScope scope;
  scope.Spawn(AskStore(*node.shared.environment.storage.store, found, store_answered));
  scope.Spawn(AskLeaderInstead(node, found, store_answered.future()));
  co_return co_await found.future().OrAt(Now() + kPatience, std::nullopt);
}

}  // namespace

Task<Date> ReadStoreDate(Store& store) {
  const Result<bool> answer = co_await store.Exists(std::string(kIdentityName), Lane::kLog)
                                  .OrAt(Now() + kPatience, TimedOut());
  co_return answer.ok() ? Date(DateOf(store)) : std::nullopt;
}

Task<> KeepAgesDated(NodeContext& node) {
  ProofDemand& demand = node.shared.date_demand;
  for (Instant covered = kLongAgo;;) {
    co_await demand.Beyond(covered);
    if (Now() <= demand.newest()) co_await SleepUntil(demand.newest() + 1ns);
    const Instant asked_at = Now();
    const Date date = co_await FindDate(node);
    if (!date) continue;
    REACHED("deputies.age_dated");
    covered = asked_at;
    node.replica.SetOwnDate({asked_at, *date});
  }
}

}  // namespace varve
