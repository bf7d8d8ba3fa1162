#pragma once

#include "sim/run/client.h"

namespace varve::sim {

// What must happen once the faults have stopped: every node takes writes and reads again, the
// garbage is collected, dead values give their space back, and all agree. Also reads the markers,
// to learn which writes committed. Fails, saying which step did not finish.
Task<Status> Recover(Stage& stage, Client& client);

}  // namespace varve::sim
