#pragma once

#include "base/task.h"
#include "layers/checkpoint.h"
#include "layers/view_cell.h"

namespace varve {

struct Warming {
  const ViewCell* views = nullptr;  // The node's.
  size_t most_ingest_bytes = 0;
  // With more ingest than this, a pickup waits for no warming. Writes would soon wait for it.
  size_t pressing_ingest_bytes = 0;
  Duration leisure{};  // As for Checkpoint::Warm.
};

// Warms `next` in the place of `previous`. If that fails while the log stands still, the store has
// stalled, and a pickup would prune rows that no read could fetch back. So it tries again until the
// log moves or ingest is full. To wait costs nothing: neither ingest nor garbage grows meanwhile.
Task<> WarmForPickup(const Checkpoint& next, const Checkpoint& previous, Warming warming);

}  // namespace varve
