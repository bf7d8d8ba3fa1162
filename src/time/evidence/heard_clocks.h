// What a node has heard of other clocks, beside the log.
#pragma once

#include <optional>

#include "base/epoch.h"
#include "time/evidence/timeline.h"

namespace varve {

// A leader's last word on the cluster's clock.
struct HeardClock {
  // It said `time` no later than `at`. Unset until a leader has spoken.
  std::optional<ClusterTime> time;
  Instant at = kLongAgo;
  Duration slack{};  // Nor earlier than this long before it.
  // The news had waited at least this long by `at`, as it does through a pause.
  Duration delay{};
  Epoch epoch;  // Whose leader spoke.
};

// The store's date, as this node asked for it. Deputies' proofs bring none that is fresh.
struct OwnDate {
  Instant asked_at;
  Timestamp date;
};

}  // namespace varve
