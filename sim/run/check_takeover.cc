#include "sim/run/check_takeover.h"

#include <spdlog/spdlog.h>

#include "cluster/takeover.h"
#include "log/deputation.h"
#include "sim/run/seat_faults.h"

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

// Gives the writes that must have been kept. That is all of them if a sound disk is left.
Task<Result<std::vector<const Write*>>> AcceptLoss(Stage& stage, Store& store, bool a_disk_is_left,
                                                   std::vector<const Write*> writes) {
  if ((co_await TakeOver(store, stage.cluster_id())).ok()) {
    co_return Error{ErrorCode::kInvalid, "a tail was given up without the operator's word"};
  }
  for (Machine& machine : stage.machines) machine.options().may_meet_lost_tail = true;
  CO_ASSIGN_OR_RETURN(const auto gone,
                      co_await TakeOver(store, stage.cluster_id(), {.accepts_loss = true}));
  if (!gone || !gone->lost) co_return Error{ErrorCode::kInvalid, "the loss was not named"};
  if (a_disk_is_left) co_return writes;
  std::erase_if(writes, [&](const Write* write) {
    return gone->lost->Contains(write->copies.back()->ts().value_or(Timestamp{}));
  });
  co_return writes;
}

Error NobodyLeads() { return {ErrorCode::kNoLeader, "nobody leads after it"}; }

bool IsLed(Stage& stage) {
  const Machine& leader = stage.Leader();
  return leader.serving() && leader.view()->leading && leader.view()->leader_has_written;
}

Task<bool> AwaitLeader(Stage& stage, Duration patience) {
  for (const Instant deadline = Now() + patience; !IsLed(stage); co_await Sleep(10ms)) {
    if (Now() > deadline) co_return false;
  }
  co_return true;
}

// No disk is sound, but one still has its last group. Either nothing is lost, or it is named.
Task<Status> SpoilEveryDisk(Stage& stage, Client& client, Panel panel,
                            std::vector<const Write*> acknowledged) {
  spdlog::info("FAULT: every seat's disk is old or damaged");
  Random& random = stage.random();
  const std::string& not_old = random.Pick(panel.seats).name;
  for (Machine& machine : stage.machines) {
    if (std::ranges::count(panel.seats, machine.name(), &Panel::Seat::name) == 0) continue;
    machine.Kill();
    SeatDrive& drive = machine.seat_drive();
    drive.CutPower();
    const bool old = machine.name() != not_old && random.Chance(0.5);
    old ? drive.RollBack(random.Spread(1, 16)) : drive.LeaveGaps(random.OneOf({0.1, 0.5, 1.0}));
    machine.Start();
  }
  if (!co_await AwaitLeader(stage, kWaitForOperator + kTimeToLead)) {
    const std::unique_ptr<Store> store = stage.store().SimStore::Connect(stage.outside());
    CO_ASSIGN_OR_RETURN(acknowledged,
                        co_await AcceptLoss(stage, *store, /*a_disk_is_left=*/false, acknowledged));
    if (!co_await AwaitLeader(stage, kTimeToLead)) co_return NobodyLeads();
  }
  co_return co_await ExpectKept(stage, client, std::move(acknowledged));
}

Task<Status> LoseThePanel(Stage& stage, Client& client) {
  const uint64_t changes = PanelChanges(stage);
  co_await Sleep(kSteadyTime);
  std::vector<const Write*> acknowledged;
  // So that the power fails while syncs are under way.
  for (Machine& machine : stage.machines) machine.seat_drive().conditions().most_latency = 10ms;
  TaskScope writer;
  writer.Spawn(KeepWriting(stage, client, acknowledged));
  co_await Sleep(stage.random().Between(0s, 8 * stage.plan.store.most_latency));
  writer.Cancel();
  const ViewPtr last = stage.Leader().view();
  // Otherwise a record in flight may name others.
  if (!last->panel || PanelChanges(stage) != changes) co_return kOk;

  const bool durable = last->panel->durable.has_value();
  if (durable && stage.random().Chance(0.3)) {
    co_return co_await SpoilEveryDisk(stage, client, *last->panel, std::move(acknowledged));
  }
  const bool reboots = stage.random().Chance(0.5);
  spdlog::info("FAULT: the panel {}", reboots ? "reboots" : "is gone for good");
  const std::string& lost_first = stage.random().Pick(last->panel->seats).name;
  bool a_disk_is_left = false;
  for (Machine& machine : stage.machines) {
    if (std::ranges::count(last->panel->seats, machine.name(), &Panel::Seat::name) == 0) continue;
    machine.Kill();
    if (durable) CutPowerOf(stage, machine, stage.random());
    if (reboots || (durable && machine.name() != lost_first && stage.random().Chance(0.5))) {
      machine.BootFromDiskOf(machine);
      a_disk_is_left |= machine.options().may_lead && KeepsItsSeatsBytes(stage, machine);
    } else {
      machine.LoseLedger();
      machine.seat_drive().Replace({});
    }
    machine.Start();
  }
  co_await Sleep(kWaitForOperator);
  if (IsLed(stage))
    co_return Error{ErrorCode::kInvalid, "a node leads with no word from the panel"};

  const std::unique_ptr<Store> store = stage.store().SimStore::Connect(stage.outside());
  if (reboots) {
    const Instant outwaited_at = Now() + kTimeToOutwait;
    co_await Sleep(30s - kWaitForOperator);
    if (IsLed(stage))
      co_return Error{ErrorCode::kInvalid, "a node leads before the panel has lapsed"};
    co_await SleepUntil(outwaited_at);
  } else if (durable) {
    CO_ASSIGN_OR_RETURN(acknowledged,
                        co_await AcceptLoss(stage, *store, a_disk_is_left, acknowledged));
  } else {
    CO_RETURN_IF_ERROR(co_await TakeOver(*store, stage.cluster_id()));
  }
  if (!co_await AwaitLeader(stage, kTimeToLead)) co_return NobodyLeads();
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
