#pragma once

#include "sim/run/client.h"
#include "sim/run/stage.h"

namespace varve::sim {

// If the log names deputies, they and the leader may die amid writes and come back with empty
// disks, or after a reboot. Nobody may then lead until an operator takes over or the panel has been
// outwaited, and no write may be lost.
void CheckTakeover(Stage& stage, Client& client);

}  // namespace varve::sim
