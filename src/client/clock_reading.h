#pragma once

#include "base/types.h"
#include "client/info.h"

namespace varve::client {

// A timestamp that the cluster's clock had reached by a moment on this machine's monotonic clock.
// Deadlines are counted from one, so no wall clock needs to be right.
struct ClockReading {
  // From the INFO that has just come. A node that lags far behind does not know the time.
  static ClockReading Of(const Info& info, Instant now) {
    if (1ms * info.Integer("varve_lag_ms") > 1min) return {};
    return {Timestamp{info.Integer("varve_applied_ts")}, now};
  }

  // Whether the two clocks cannot yet have drifted far apart.
  bool IsFresh(Instant now) const { return now < at + 10s; }
  // A timestamp that the cluster will have reached by `moment`, though its clock be 5% slower.
  // It is zero if the time is not known.
  Timestamp ReachedBy(Instant moment) const {
    return at == kLongAgo ? ts : ts + (Elapsed(at, moment) * 95 / 100);
  }

  Timestamp ts;
  Instant at = kLongAgo;
};

}  // namespace varve::client
