#pragma once

#include "base/types.h"
#include "flow/tuning.h"

namespace varve {

// The work that flushes and compactions have before them.
struct Backlog {
  // How fast clients write: rows into ingest, or large values into blobs.
  double inflow_bytes_per_second = 0;
  size_t ingest_bytes = 0;
  // How long the running flush has taken, as a share of the time between checkpoints.
  double flush_intervals = 0;
  // How many runs there are, as a share of the number at which merging is forced.
  double runs_share = 0;
  // How long compaction has gone on without a break.
  Duration compacting{};
};

// The bytes a second at which uploads will finish that work in good time. It becomes infinite
// before any writer would have to wait for them.
double UploadNeed(const Backlog& backlog, const Tuning& tuning);

}  // namespace varve
