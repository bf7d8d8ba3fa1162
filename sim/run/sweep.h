#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace varve::sim {

struct SweepOptions {
  std::vector<uint64_t> seeds;
  size_t nodes = 0;  // Zero lets each seed choose.
  bool failing_minio = false;
  bool deputies = false;
  bool durable = false;
  size_t jobs = 1;
  // Seeds that this divides run twice, and must leave the same trace.
  uint64_t replay_every = 16;
  // Fail unless every marked branch of the simulated code is reached.
  bool require_branches = false;
  // Print what excused each kind of error.
  bool show_excuses = false;
  size_t most_failures = 20;
  // A seed fails if it takes more events. Unlike a timeout, this is the same on every machine.
  uint64_t most_events = UINT64_MAX;
};

// Runs each seed in a process of its own, so that a crash or a hang is one more failure. Prints the
// failures and then the totals, and says whether all passed.
bool Sweep(const SweepOptions& options);

}  // namespace varve::sim
