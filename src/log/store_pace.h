#pragma once

#include <algorithm>

#include "base/executor.h"
#include "store/store.h"

namespace varve {

// No ballot replaces a leader for a shorter silence, since replies come only ten times a second.
inline constexpr Duration kLeastSilence = 250ms;

// An idle leader writes a record this often. A read at a timestamp just after the last record must
// wait for the next, so a long lease does not make that longer.
inline Duration Heartbeat(Duration lease_setting) {
  return std::min<Duration>(lease_setting / 4, 500ms);
}

// How long the log may stand still under a leader that is well, if a create takes this long.
inline Duration LongestStandstill(Duration lease_setting, Duration create) {
  return std::max(lease_setting, 4 * create);
}

// How long the store takes over a create for the log. No promise rests on it.
class StorePace {
 public:
  // OwnedStore follows a create with a reading of the id, if the store may misplace it.
  static int RequestsInACreate(const Store& store) { return store.may_misplace() ? 2 : 1; }

  // Whether a node whose creates take this long should leave the lead to one that is quicker.
  static bool IsTooSlow(const Store& store, Duration create, Duration lease_setting) {
    return create >= std::max<Duration>(lease_setting, RequestsInACreate(store) * 1s);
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

 private:
  Instant noted_at_ = kLongAgo;
  Duration previous_{};
  Duration last_{};
};

}  // namespace varve
