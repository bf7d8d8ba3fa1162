#pragma once

#include <memory>

#include "base/task.h"
#include "layers/generation.h"
#include "layers/manifest.h"
#include "table/storage.h"
#include "time/read_point.h"

namespace varve {

// What a cluster's store holds of one instant, and of the time around it.
struct CloneSource {
  Timestamp at;
  // The newest that has a root. Its cut may be before `at` or after.
  Manifest manifest;
  // The confirmed rows and timers after that cut, those later than `at` too.
  std::unique_ptr<Generation> logged;
  // As of the end of the log.
  ClusterState state;
  Timestamp end_ts;
};

// Reads the newest root's manifest and the log after it, whether or not the cluster is running.
// LATEST has every write that was acknowledged before the call. Fails as a read at `when` would,
// and with kInvalid before format 4.
Task<Result<CloneSource>> ReadSource(Storage storage, When when);

}  // namespace varve
