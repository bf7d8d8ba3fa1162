#pragma once

#include <deque>

#include "sim/cluster/machine.h"
#include "sim/run/history.h"
#include "sim/run/plan.h"

namespace varve::sim {

// What the clients, the faults and the checks of one run share.
class Stage : public Deployment {
 public:
  // Starts every machine.
  Stage(uint64_t seed, Plan drawn);

  Random& random() { return world().random(); }
  Machine& AnyMachine() { return random().Pick(machines); }
  // The leader of the newest epoch, or if none thinks that it leads, any machine.
  Machine& Leader();

  // Notes horizons and checkpoints for ever, and that no two nodes hold a lease.
  Task<> Watch();

  const Plan plan;
  History history;
  std::deque<Machine> machines;

 private:
  void Inspect(const Machine& machine);

  std::map<const Process*, Timestamp> horizons_;
};

}  // namespace varve::sim
