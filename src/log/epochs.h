// What the store's claims and starts say about who leads, and where each epoch ended.
#pragma once

#include <vector>

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// An epoch's gate is open until the next number is claimed, or its latch is raised.
struct GateId {
  Epoch epoch;
  std::optional<Latch> latch;
};

inline GateId GateOf(Epoch epoch, const std::optional<Latches>& latches) {
  return {epoch, latches ? std::optional(latches->gate) : std::nullopt};
}

// If this succeeds, no later leader had
// confirmed anything when it was called, and each will take on all that was durable by then (L3).
// Fails with kExists if the gate is closed.
//
// Only the gate's latch must be read after a record's mark has been raised (L12). So a writer may
// call as soon as the record is durable, and set `marked` later.
Task<Status> LookAtGate(Store& store, ClusterId cluster, GateId gate,
                        Future<Done> marked = Future<Done>::Ready({}));

// Whether the record in `slot` may have been confirmed. `before` are the latches that the record
// before it names. If this gives false after the gate has closed, it never will be (L12).
Task<Result<bool>> IsMarked(Store& store, ClusterId cluster, Latches before, Slot slot);

// Every candidate writes the same.
inline Bytes DoorBytes() { return Bytes("."); }

// Writes the door of epoch 0, which nobody stands for. That changes nothing, but the answer shows
// that the store takes this node's writes, and has synced all that it showed before.
Task<Status> Knock(Store& store, ClusterId cluster);

// Fails with kNotFound if nobody has started this number, and with kCorrupt.
Task<Result<Record>> LoadStart(Store& store, ClusterId cluster, int64_t number);

// The numbers of which a listing shows a claim or a start, in order.
Task<Result<std::vector<int64_t>>> ListEpochs(Store& store, ClusterId cluster);

struct LaterEpochs {
  int64_t last_claim = 0;
  // The starts that lead from the given epoch to the newest, in order. Each is only a proposal
  // until a record follows it, since a later candidate may have found it absent and passed it over.
  std::vector<Record> starts;
};

// `from` must have been confirmed. `claimed` is a guess at the last claim, which saves round trips.
// Fails with kCorrupt if the newest start does not lead back to `from`.
Task<Result<LaterEpochs>> ReadLaterEpochs(Store& store, ClusterId cluster, Epoch from,
                                          int64_t claimed = 0);

}  // namespace varve
