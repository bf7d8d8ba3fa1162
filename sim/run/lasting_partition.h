#pragma once

#include "sim/run/client.h"
#include "sim/run/stage.h"

namespace varve::sim {

// Ends some runs with partitions that last, and checks F5: if a node that may lead reaches the
// store, and most nodes reach it, then such a node soon leads, and stays. Call it when all else has
// been checked, since it notes no troubles.
void CheckLastingPartitions(Stage& stage, Client& client);

}  // namespace varve::sim
