#pragma once

#include <string>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// Creates an object through lost replies and passing faults, by sending the same bytes again for up
// to `patience`. Succeeds once these bytes are durable under the name. Fails with kExists if the
// name holds, or held, anything else, and at once with kFull if the store has no room. `stored` is
// as for CreateInSteps.
Task<Status> CreateExactly(Store& store, std::string name, Bytes bytes, Lane lane,
                           Duration patience, Promise<Done> stored = {});

// Takes the answer to one such create, and turns kExists into success if the name holds `bytes`.
Task<Status> AcceptOwnBytes(Store& store, std::string name, Bytes bytes, Lane lane, Status created);

}  // namespace varve
