#pragma once

#include "base/async.h"
#include "cluster/replica/replica.h"

namespace varve {

// Clears this node's caches of all that a purge's checkpoint condemns (C5). A node that was away
// does so when it comes back, since every later checkpoint names the last purge.
class Scrubber {
 public:
  // The work is done on `executor`.
  Scrubber(Replica& replica, Executor& executor) : replica_(replica), executor_(executor) {
    tasks_.Spawn(Loop());
  }

  void OnPickup() { picked_up_.Notify(); }
  // The last purge that the caches have been cleared for.
  CheckpointId scrubbed() const { return scrubbed_; }

 private:
  Task<> Loop();

  Replica& replica_;
  Executor& executor_;
  CheckpointId scrubbed_;
  Signal picked_up_;
  TaskScope tasks_;
};

}  // namespace varve
