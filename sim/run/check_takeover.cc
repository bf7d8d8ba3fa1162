#include "sim/run/check_takeover.h"

#include <spdlog/spdlog.h>

#include "cluster/takeover.h"
#include "log/deputation.h"

namespace varve::sim {
namespace {

// Longer than the longest lease, and an election after it.
constexpr Duration kWaitForOperator = 8s;
constexpr Duration kTimeToLead = 10s;
constexpr Duration kSteadyTime = 3s;

uint64_t PanelChanges(Stage& stage) {
  const auto count = stage.hooks().branches().find("deputies.let_go");
  return count == stage.hooks().branches().end() ? 0 : count->second;
}

Task<> KeepWriting(Stage& stage, Client& client, std::vector<const Write*>& acknowledged) {
  for (;; co_await Sleep(1ms)) {
    client.MoveTo(stage.Leader());
    Write& write = client.Prepare({});
    if ((co_await client.Send(CommitCall{&write}))->ok()) acknowledged.push_back(&write);
  }
}

Task<Status> ExpectKept(Stage& stage, Client& client, std::vector<const Write*> writes) {
  client.MoveTo(stage.Leader());
  for (const Write* write : writes) {
    if (write->marker.empty()) continue;
    const Operation* read = co_await client.Send(
        RangeCall{When::Latest(), {.range = {.prefix = write->marker}, .keys_only = true}});
    if (!read->ok() || read->As<RangeCall>()->answer.rows.empty()) {
      co_return MakeError(ErrorCode::kCorrupt, "a write is lost: {}", Describe(*read));
    }
  }
  co_return kOk;
}

Task<Status> LoseThePanel(Stage& stage, Client& client) {
  const uint64_t changes = PanelChanges(stage);
  co_await Sleep(kSteadyTime);
  std::vector<const Write*> acknowledged;
  TaskScope writer;
  writer.Spawn(KeepWriting(stage, client, acknowledged));
  co_await Sleep(stage.random().Between(0s, 8 * stage.plan.store.most_latency));
  writer.Cancel();
  const ViewPtr last = stage.Leader().view();
  // Otherwise a record in flight may name others.
  if (!last->panel || PanelChanges(stage) != changes) co_return kOk;

  const bool reboots = stage.random().Chance(0.5);
  spdlog::info("FAULT: the panel {}", reboots ? "reboots" : "is gone for good");
  for (Machine& machine : stage.machines) {
    if (std::ranges::count(last->panel->seats, machine.name(), &Panel::Seat::name) == 0) continue;
    machine.Kill();
    reboots ? machine.BootFromDiskOf(machine) : machine.LoseLedger();
    machine.Start();
  }
  const auto led = [&] {
    const Machine& leader = stage.Leader();
    return leader.serving() && leader.view()->leading && leader.view()->leader_has_written;
  };
  co_await Sleep(kWaitForOperator);
  if (led()) co_return Error{ErrorCode::kInvalid, "a node leads with no word from the panel"};

  const std::unique_ptr<Store> store = stage.store().SimStore::Connect(stage.outside());
  if (reboots) {
    const Instant outwaited_at = Now() + kTimeToOutwait;
    co_await Sleep(30s - kWaitForOperator);
    if (led()) co_return Error{ErrorCode::kInvalid, "a node leads before the panel has lapsed"};
    co_await SleepUntil(outwaited_at);
  } else {
    CO_RETURN_IF_ERROR(co_await TakeOver(*store, stage.cluster_id()));
  }
  for (const Instant deadline = Now() + kTimeToLead; !led(); co_await Sleep(10ms)) {
    if (Now() > deadline) co_return Error{ErrorCode::kNoLeader, "nobody leads after it"};
  }
  co_return co_await ExpectKept(stage, client, std::move(acknowledged));
}

}  // namespace

void CheckTakeover(Stage& stage, Client& client) {
  if (stage.plan.settings.deputies == 0 || !stage.random().Chance(0.5)) return;
  TaskScope scope;
  Future<Status> checked = Start(scope, LoseThePanel(stage, client));
  const bool ended = stage.world().RunUntil([&] { return checked.ready(); });
  const Status outcome = ended ? checked.Take() : TimedOut();
  if (!outcome.ok()) stage.history.Violate("takeover: {}", outcome.error().message);
}

}  // namespace varve::sim
