// Runs with durable panels, and what a power cut does to the drive under a machine's --log-dir.
#pragma once

#include "sim/run/stage.h"

namespace varve::sim {

// For a plan that has deputies: sets `durability deputies`, and gives most nodes a --log-dir.
void MakeDurable(Random& random, Plan& plan);

// A durable panel needs one disk that has kept all that it synced (H7). So any panel of this run
// has one such machine, and all its other disks may come back old or damaged.
bool KeepsItsSeatsBytes(const Stage& stage, const Machine& machine);

// Kills the process, and tears what it had not synced.
void CutPowerOf(const Stage& stage, Machine& machine, Random& random);

}  // namespace varve::sim
