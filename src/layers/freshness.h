#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/types.h"
#include "layers/cluster_state.h"
#include "layers/manifest.h"

namespace varve {

// How far a View can be trusted to be current, on this process's monotonic clock. A read may use
// the View if it has a proof from after the read arrived (F3).
struct Freshness {
  Timestamp StoreDateAt(Instant moment) const {
    // Counting back, it allows for a monotonic clock that is 5% fast.
    const Duration since = Elapsed(complete_at, moment);
    return store_date + std::max(since, since - since / 20);
  }

  // All that a leader's proof moves on.
  std::array<Instant*, 4> moments() { return {&proved_at, &complete_at, &vouched_at, &fresh_at}; }

  // A lease: a proof that is dated in the future. A freeze after `since` voids it (F10).
  struct Promise {
    Instant since = kLongAgo;
    Instant until = kLongAgo;
  };

  // The View has every write that was acknowledged before this, by a leader's proof. For LATEST.
  Instant proved_at = kLongAgo;
  Promise promise;
  // The same, by a leader's proof or by the log in the store. For RECENT.
  Instant complete_at = kLongAgo;
  // The store's clock said no more than this then. It shows a freeze that the log lacks (F9).
  Timestamp store_date;
  // Deputies may have given that proof, and then its date is stale. So this node asks too.
  struct OwnDate {
    Instant asked_at;
    Timestamp date;
  };
  std::optional<OwnDate> own_date;  // Set once the cluster is seen to have deputies.

  // These three serve no read. They decide whether one that lacks a proof waits or is refused.

  // When the View was last current, by the unproved word of a leader.
  Instant vouched_at = kLongAgo;
  // The same, or by a log that went on growing. Lag runs from here (F4).
  Instant fresh_at = kLongAgo;
  // This node leads, and counts as in touch with the store until then.
  Instant serving_until = kLongAgo;

  // A leader's clock said `clock` no later than `clock_at`. Unset until one has spoken.
  std::optional<ClusterTime> clock;
  Instant clock_at = kLongAgo;
  Duration clock_slack{};  // Nor earlier than this long before it.
  // The news had waited at least this long by `clock_at`, as it does through a pause.
  Duration clock_delay{};
  Epoch clock_epoch;  // Whose leader spoke.
};

}  // namespace varve
