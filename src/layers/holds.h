#pragma once

#include "base/types.h"

namespace varve {

// What a node still needs from the store. Collection waits for it, for a bounded time (G2).
struct Holds {
  CheckpointId oldest_checkpoint;
  Timestamp oldest_blob_ticket;
  // Its large values have lately found no room, which the leader may not notice by itself.
  bool uploads_fail = false;
};

}  // namespace varve
