#pragma once

#include "base/async.h"
#include "cluster/replica/replica.h"
#include "custody/seat_log.h"

namespace varve {

// Clears this node's caches and its --log-dir of all that a purge's checkpoint condemns (C5). A
// node that was away does so when it comes back, since every later checkpoint names the last purge.
class Scrubber {
 public:
  // The work on the caches is done on `executor`. `seat_log` may be null.
  Scrubber(Replica& replica, Executor& executor, SeatLog* seat_log)
      : replica_(replica), executor_(executor), seat_log_(seat_log) {
    tasks_.Spawn(Loop());
  }

  void OnPickup() { picked_up_.Notify(); }
  // The last purge that the caches have been cleared for.
  CheckpointId scrubbed() const { return scrubbed_; }

 private:
  Task<> Loop();
  Task<> ScrubSeatLog(Slot stored);

  Replica& replica_;
  Executor& executor_;
  SeatLog* const seat_log_;
  CheckpointId scrubbed_;
  Signal picked_up_;
  TaskScope tasks_;
};

}  // namespace varve
