#include "sim/run/stage.h"

namespace varve::sim {

Stage::Stage(uint64_t seed, Plan drawn) : Deployment(seed, drawn.settings), plan(std::move(drawn)) {
  history.first_settings = plan.settings;
  store().conditions() = plan.store;
  network().conditions() = plan.network;
  for (const NodeOptions& options : plan.nodes) {
    machines.emplace_back(*this, fmt::format("n{}", machines.size()), options).Start();
  }
}

Machine& Stage::Leader() {
  Machine* leader = &AnyMachine();
  int64_t epoch = 0;
  for (Machine& machine : machines) {
    if (!machine.serving()) continue;
    if (const ViewPtr view = machine.view();
        view->leading && view->leadership->epoch.number > epoch) {
      epoch = view->leadership->epoch.number;
      leader = &machine;
    }
  }
  return *leader;
}

Task<> Stage::Watch() {
  while (history.violations.empty()) {
    int leases = 0;
    for (const Machine& machine : machines) {
      if (!machine.serving()) continue;
      Inspect(machine);
      if (machine.view()->freshness.lease_until > machine.process().Now()) ++leases;
    }
    if (leases > 1) {
      history.Violate("{} nodes hold a lease at {} ns", leases, world().now().count());
    }
    co_await Sleep(random().Between(1ms, 50ms));
  }
}

void Stage::Inspect(const Machine& machine) {
  const ViewPtr view = machine.view();
  if (view->damage && !history.garbled.contains(machine.name())) {
    history.Violate("{} sees damage: {}", machine.name(), *view->damage);
  }
  if (view->horizon() < std::exchange(horizons_[&machine.process()], view->horizon())) {
    history.Violate("the horizon of {} moved back to {}", machine.name(), view->horizon());
  }
  if (history.horizons.empty() || view->horizon() > history.horizons.back().horizon) {
    history.horizons.push_back({world().now(), view->horizon()});
  }
  const Checkpoint& checkpoint = *view->checkpoint;
  if (history.cuts.emplace(checkpoint.id(), checkpoint.cut_ts()).first->second !=
      checkpoint.cut_ts()) {
    history.Violate("there are two checkpoints numbered {}", checkpoint.id());
  }
}

}  // namespace varve::sim
