#pragma once

#include <string>
#include <vector>

#include "sim/cluster/sim_hooks.h"
#include "sim/run/error_rules.h"

namespace varve::sim {

struct Totals {
  uint64_t requests = 0;
  uint64_t commits = 0;
  uint64_t faults = 0;
  uint64_t epochs = 0;
  uint64_t checkpoints = 0;
  uint64_t events = 0;
  uint64_t simulated_seconds = 0;
};

struct RunReport {
  std::vector<std::string> violations;
  uint64_t trace = 0;
  Totals totals;
  SimHooks::BranchCounts branches;
  ErrorTally errors;
};

// Runs one seed's cluster, clients and faults, lets it recover, and checks every answer. The seed
// draws the number of nodes if `nodes` is zero. A broken invariant aborts.
// With `failing_minio`, the store may misplace a create, and lets every create replace an object.
// With `deputies`, every cluster of several nodes has some. With `durable` they keep the log's
// tail.
RunReport Simulate(uint64_t seed, size_t nodes, bool failing_minio, bool deputies, bool durable);

}  // namespace varve::sim
