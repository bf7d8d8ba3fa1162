#include "sim/run/seat_faults.h"

#include <spdlog/spdlog.h>

namespace varve::sim {

void MakeDurable(Random& random, Plan& plan) {
  plan.settings.durability = Durability::kDeputies;
  for (NodeOptions& node : plan.nodes) node.has_seat_log = random.Chance(0.95);
}

bool KeepsItsSeatsBytes(const Stage& stage, const Machine& machine) {
  for (size_t index = 0; index < stage.plan.settings.deputies; ++index) {
    if (&stage.machines[index] == &machine) return false;
  }
  return true;
}

void CutPowerOf(const Stage& stage, Machine& machine, Random& random) {
  machine.Kill();
  SeatDrive& drive = machine.seat_drive();
  drive.CutPower();
  if (KeepsItsSeatsBytes(stage, machine) || random.Chance(0.3)) return;
  const bool rolls_back = random.Chance(0.5);
  spdlog::info("FAULT: the seat's disk of {} is {}", machine.name(),
               rolls_back ? "old" : "damaged");
  rolls_back ? drive.RollBack(random.Spread(1, 16)) : drive.Damage();
}

}  // namespace varve::sim
