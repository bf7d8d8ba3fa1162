#include "sim/run/simulation.h"

#include <spdlog/spdlog.h>

#include "sim/run/check_takeover.h"
#include "sim/run/checks.h"
#include "sim/run/lasting_partition.h"
#include "sim/run/nemesis.h"
#include "sim/run/recovery.h"
#include "sim/run/seat_faults.h"
#include "sim/run/workload.h"

namespace varve::sim {
namespace {

Task<Status> AwaitAnswers(const History& history) {
  const Instant deadline = Now() + 5min;
  for (const Operation& operation : history.operations) {
    while (operation.answered == WorldTime::max()) {
      if (Now() > deadline) co_return Error{ErrorCode::kUnavailable, Describe(operation)};
      co_await Sleep(100ms);
    }
  }
  co_return kOk;
}

void CheckNoNeedlessElection(Stage& stage) {
  const auto handovers =
      std::ranges::count_if(stage.history.operations, &Operation::As<StepDownCall>);
  const int64_t epoch = stage.Leader().view()->leadership->epoch.number;
  if (epoch > 1 + handovers) {
    stage.history.Violate("with no fault and {} handovers, epoch {} began", handovers, epoch);
  }
}

Task<Status> Conduct(Stage& stage, const Workload& workload, const Nemesis& nemesis,
                     Client& client) {
  while (!nemesis.finished()) co_await Sleep(100ms);
  stage.store().conditions().fault_rate = 0;
  while (!workload.finished()) co_await Sleep(100ms);
  // What was sent into a narrow link arrives no sooner once it is wide again.
  WorldTime clear = stage.world().now();
  for (const Trouble& trouble : stage.history.troubles) {
    if (trouble.harm == Harm::kLinksNarrow) clear = std::max(clear, trouble.to);
  }
  while (stage.world().now() < clear) co_await Sleep(100ms);
  spdlog::info("faults and clients have stopped");
  CO_RETURN_IF_ERROR(co_await AwaitAnswers(stage.history));
  if (stage.plan.calm) CheckNoNeedlessElection(stage);
  co_return co_await Recover(stage, client);
}

// The leader runs for a twentieth of the time. It may hand over, but somebody must lead afterwards.
void CheckStarvedLeader(Stage& stage) {
  if (!stage.random().Chance(0.05)) return;
  Process& leader = stage.Leader().process();
  spdlog::info("FAULT: starve {}", leader.name());
  for (int period = 0; period < 40; ++period) {
    leader.Pause();
    stage.world().RunFor(133ms);
    leader.Resume();
    stage.world().RunFor(7ms);
  }
  const auto leads = [](const Machine& machine) {
    return machine.serving() && machine.view()->leading;
  };
  if (!stage.world().RunUntil([&] { return std::ranges::any_of(stage.machines, leads); }, 1min)) {
    stage.history.Violate("nobody leads after a leader was starved");
  }
}

ErrorTally Check(History& history, const Plan& plan) {
  const Truth truth(history);
  CheckWrites(history, truth);
  CheckReads(history, truth);
  CheckHorizon(history, truth);
  CheckFeed(history, truth);
  CheckAnswers(history);
  const Excuses excuses(history, plan);
  CheckCollection(history, plan, excuses);
  return CheckErrors(history, plan, truth, excuses);
}

void LogTroubles(const History& history) {
  for (const auto& [harm, node, subject, from, to] : history.troubles) {
    spdlog::debug("trouble {} of '{}' from {} to {} us: {}", static_cast<int>(harm), node,
                  from / 1us, to / 1us, subject);
  }
}

Totals Count(Stage& stage, const Nemesis& nemesis) {
  const History& history = stage.history;
  const ViewPtr view = stage.Leader().view();
  return {.requests = history.operations.size(),
          .commits = static_cast<uint64_t>(std::ranges::count_if(
              history.writes, [](const Write& write) { return write.committed.has_value(); })),
          .faults = nemesis.faults(),
          .epochs = static_cast<uint64_t>(view->leadership->epoch.number),
          .checkpoints = static_cast<uint64_t>(view->checkpoint->id().value),
          .events = stage.world().events_run(),
          .simulated_seconds = static_cast<uint64_t>(stage.world().now() / 1s)};
}

}  // namespace

RunReport Simulate(uint64_t seed, size_t nodes, bool failing_minio, bool deputies, bool durable) {
  Random random(~seed);
  Plan plan = DrawPlan(random, nodes);
  if (random.Chance(0.2) || deputies || durable)
    plan.settings.deputies = DrawDeputies(random, plan);
  if (plan.settings.deputies > 0 && (random.Chance(0.5) || durable)) MakeDurable(random, plan);
  plan.store.may_misplace = failing_minio;
  if (failing_minio && !plan.calm) plan.store.replace_rate = 1;
  Stage stage(seed, std::move(plan));
  spdlog::info("seed {}: {}", seed, Describe(stage.plan));
  History& history = stage.history;
  const Workload workload(stage);
  const Nemesis nemesis(stage);
  Client client(stage);
  TaskScope scope;
  scope.Spawn(stage.Watch());
  Future<Status> conducted = Start(scope, Conduct(stage, workload, nemesis, client));

  if (!stage.world().RunUntil([&] { return conducted.ready() || !history.violations.empty(); })) {
    history.Violate("the run does not end");
  }
  ErrorTally errors{};
  if (history.violations.empty()) {
    if (const Status recovered = conducted.Take(); recovered.ok()) {
      errors = Check(history, stage.plan);
    } else {
      history.Violate("no recovery: {}", recovered.error().message);
    }
  }
  if (!history.violations.empty()) LogTroubles(history);
  const Totals totals = history.violations.empty() ? Count(stage, nemesis) : Totals{};
  if (history.violations.empty() && nodes == 0) CheckLastingPartitions(stage, client);
  if (history.violations.empty() && nodes == 0) CheckStarvedLeader(stage);
  if (history.violations.empty()) CheckTakeover(stage, client);
  return {history.violations, stage.world().trace(), totals, stage.hooks().branches(), errors};
}

}  // namespace varve::sim
