#pragma once

#include "time/read_point.h"

namespace varve {

// Until then, the newest batch is as old as the failover was long.
inline bool LeaderHasWritten(const View& view) {
  return view.last_batch.epoch == view.leadership->epoch;
}

// What the store's clock said at `moment`, at the most.
Timestamp StoreDateFor(const View& view, Instant moment);

// The part of ChooseTimestamp that reads an age (F9).
// An age counts from the read's arrival, or from the newest batch if that is later, so that it
// never chases the clock.
Result<Timestamp> AtAge(const ReadRequest& request, const View& view, Instant now);

}  // namespace varve
