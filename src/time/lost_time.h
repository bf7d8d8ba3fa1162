#pragma once

#include <deque>

#include "base/types.h"
#include "layers/cluster_state.h"
#include "store/store.h"

namespace varve {

// The least lead that the store's clock has had over the cluster's since the end of the timeline.
Duration UndatedLead(const ClusterState& state, const Store& store);

// How much time the cluster's clock has missed and not made up, as in a freeze of the
// leader's machine, going by the store's clock. A client counts a deadline on its own clock, so for
// the client it passes that much sooner (W8). It does no I/O and reads no clock.
class LostTime {
 public:
  // A clock that is behind the store's has lost all of that. One that was ahead of it has also lost
  // what it has given up of that lead, which counts for this long.
  static constexpr Duration kMemory = 1min;

  // Call first. The clock may have lost time under earlier leaders, or while there was none.
  void Inherit(Instant now, const Timeline& timeline, Duration undated_lead);
  // The store's date is this far ahead of the cluster's clock.
  void Hear(Instant now, Duration lead);

  // As of the last lead heard. It errs high, but is zero for a loss that the store's whole seconds
  // could hide, which is less than kDeadlineSlack.
  Duration most(const Timeline& timeline) const;

 private:
  // A delay makes a reading too low, so only the highest of each period counts.
  struct Period {
    Instant from;
    Duration lead{};
  };

  std::deque<Period> periods_;
  Duration lead_{};
};

}  // namespace varve
