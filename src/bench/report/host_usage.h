#pragma once

#include <istream>
#include <vector>

#include "base/task.h"
#include "bench/report/tally.h"

namespace varve::bench {

// What became of the processors of the generator's machine, after the warm-up.
struct HostUsage {
  // Adds another driver's. Drivers may share a machine, so each second keeps the larger theft.
  void Merge(const HostUsage& other);

  double generator_cores = 0;
  // By second: time in which the machine, if it is a virtual one, had work but its host ran others.
  std::vector<double> stolen_cores;
};

// Returns when the schedule ends.
Task<HostUsage> WatchHost(Schedule schedule);

// The time stolen from all cores since they started, by the text of /proc/stat.
Duration StolenTime(std::istream& proc_stat);

}  // namespace varve::bench
