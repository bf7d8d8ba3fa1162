#pragma once

#include <deque>

#include "base/types.h"
#include "layers/timeline.h"

namespace varve {

// How much time the cluster's clock has lately missed and not made up, as in a freeze of the
// leader's machine, going by the store's clock. A client counts a deadline on its own clock, so for
// the client it passes that much sooner (W8). It does no I/O and reads no clock.
class LostTime {
 public:
  // A loss counts for this long, by when the deadlines that were set before it have passed.
  static constexpr Duration kMemory = 1min;

  // Call first. The clock may have lost time under earlier leaders, or while there was none.
  // This node's wall clock is `fast_by` ahead of the store's.
  void Inherit(Instant now, const Timeline& timeline, Duration fast_by);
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
