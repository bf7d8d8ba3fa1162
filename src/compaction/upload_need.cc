#include "compaction/upload_need.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace varve {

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
  const UploadTuning& uploads = tuning.uploads;
  const double overdue = 1.0 * backlog.compacting / uploads.compaction_patience;
  // The rate stays level for as long as it can, since its peak is what others feel.
  return std::max(static_cast<double>(uploads.least_bytes_per_second),
                  uploads.inflow_multiple * backlog.inflow_bytes_per_second) *
         (1 + overdue) / (1 - std::pow(pressure, 4));
}

}  // namespace varve
