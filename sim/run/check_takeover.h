#pragma once

#include "sim/run/client.h"
#include "sim/run/stage.h"

namespace varve::sim {

// If the log names deputies, they and the leader may die amid writes and come back with empty
// disks. Nobody may then lead until an operator takes over, and no write may be lost.
void CheckTakeover(Stage& stage, Client& client);

}  // namespace varve::sim
