#include "compaction/upload_need.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace varve {
namespace {

constexpr double kLeastNeed = 16 * kMiB;
// At this multiple of the inflow, a flush of rows that compress by a third ends in good time.
constexpr double kInflowMultiple = 1.25;
// Nothing says how much a long merge has left to do, so its rate grows by as much again in this.
constexpr Duration kCompactionPatience = 2min;

}  // namespace

double UploadNeed(const Backlog& backlog, const Tuning& tuning) {
  // Each is 1 where trouble begins: writes are slowed, the next flush is near, or flushes wait.
  const auto generation = static_cast<double>(tuning.generation_bytes);
  const double pressure = std::max({2 * (static_cast<double>(backlog.ingest_bytes) - generation) /
                                        (static_cast<double>(tuning.ingest_bytes) - generation),
                                    2 * backlog.flush_intervals, backlog.runs_share - 1, 0.0});
  if (pressure >= 1 ||
      backlog.inflow_bytes_per_second > static_cast<double>(tuning.hurry_bytes_per_second)) {
    return std::numeric_limits<double>::infinity();
  }
  const double overdue = 1.0 * backlog.compacting / kCompactionPatience;
  // The rate stays level for as long as it can, since its peak is what others feel.
  return std::max(kLeastNeed, kInflowMultiple * backlog.inflow_bytes_per_second) * (1 + overdue) /
         (1 - std::pow(pressure, 4));
}

}  // namespace varve
