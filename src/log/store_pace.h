#pragma once

#include <algorithm>

#include "base/executor.h"
#include "layers/cluster_state.h"
#include "store/store.h"

namespace varve {

// How long the store takes over a request for the log, and what that means for a lease (F12).
class StorePace {
 public:
  // OwnedStore follows a create with a reading of the id, if the store may misplace it.
  static int RequestsInACreate(const Store& store) { return store.may_misplace() ? 2 : 1; }

  // Whether creates that take this long leave a node without a lease. Its own way to the store may
  // be at fault, so it should yield to another node, and not make all of them wait for it.
  static bool IsTooSlow(const Store& store, Duration create, Duration setting) {
    return create >= std::max<Duration>(setting, RequestsInACreate(store) * 1s);
  }

  // Call as a request succeeds. Of those that overlap only one counts, since a single stall holds
  // them all up.
  void Note(Instant began) {
    if (began < noted_at_) return;
    noted_at_ = Now();
    previous_ = std::exchange(last_, Elapsed(began, noted_at_));
  }

  // The last two requests took between these.
  Duration least() const { return std::min(previous_, last_); }
  Duration most() const { return std::max(previous_, last_); }

  // What a request may well take, since a quick one may be luck. A single stall barely raises it.
  Duration high() const { return std::min(most(), least() * 3 / 2); }

  // The lease for a record. Around a lapse, LogWriter makes it longer still.
  Duration Lease(const Store& store, Duration setting) const {
    if (IsTooSlow(store, least(), setting)) return setting;
    return std::clamp(4 * least(), setting, kLongestLease);
  }

 private:
  Instant noted_at_ = kLongAgo;
  Duration previous_{};
  Duration last_{};
};

}  // namespace varve
