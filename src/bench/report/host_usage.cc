#include "bench/report/host_usage.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "base/async.h"

namespace varve::bench {

void HostUsage::Merge(const HostUsage& other) {
  generator_cores += other.generator_cores;
  stolen_cores.resize(std::max(stolen_cores.size(), other.stolen_cores.size()));
  for (size_t second = 0; second < other.stolen_cores.size(); ++second) {
    stolen_cores[second] = std::max(stolen_cores[second], other.stolen_cores[second]);
  }
}

Duration StolenTime(std::istream& proc_stat) {
  constexpr int kStealColumn = 8;
  std::string label;
  proc_stat >> label;
  int64_t ticks = 0;
  for (int column = 0; column < kStealColumn; ++column) proc_stat >> ticks;
  return Duration(1s) * ticks / sysconf(_SC_CLK_TCK);
}

Task<HostUsage> WatchHost(Schedule schedule) {
  const auto stolen_so_far = [] {
    std::ifstream proc_stat("/proc/stat");
    return StolenTime(proc_stat);
  };
  HostUsage usage;
  co_await SleepUntil(schedule.measured_from);
  const std::clock_t cpu_before = std::clock();
  Duration stolen = stolen_so_far();
  for (Instant from = schedule.measured_from; from < schedule.end; from += 1s) {
    co_await SleepUntil(std::min(from + 1s, schedule.end));
    const Duration before = std::exchange(stolen, stolen_so_far());
    usage.stolen_cores.push_back((stolen - before) / 1.0s);
  }
  usage.generator_cores = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC /
                          ((schedule.end - schedule.measured_from) / 1.0s);
  co_return usage;
}

}  // namespace varve::bench
