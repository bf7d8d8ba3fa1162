// Freeing room in a backup store takes room first. Filler holds that, so that neither a backup's
// changes nor another program can take it.
#pragma once

#include <functional>

#include "base/task.h"
#include "layers/checkpoint.h"

namespace varve {

enum class ReserveFor : uint8_t {
  kRoots,  // With their manifests.
  kRootsAndStep,
};

// Grows or shrinks the filler to that, as far as there is room.
Task<> KeepReserve(const Checkpoint& last, ReserveFor purpose);

// Repeats the create of a manifest or root while it gets kFull and there is filler to give up.
Task<Status> DrawOnReserve(Store& store, std::function<Task<Status>()> create);

}  // namespace varve
