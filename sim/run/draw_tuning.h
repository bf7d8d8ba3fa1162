#pragma once

#include <type_traits>

#include "flow/tuning.h"
#include "sim/world/random.h"

namespace varve::sim {

// Half the time the default stands.
template <typename T>
void Shake(Random& random, T& value, std::type_identity_t<T> least, std::type_identity_t<T> most) {
  if (random.Chance(0.5)) value = static_cast<T>(random.Spread(least, most));
}

// Draws the sizes of records, queues and ingest, and leaves the groups of flow control as they are.
Tuning DrawTuning(Random random);

// Draws those groups.
void ShakeFlowControl(Random random, Tuning& tuning);

}  // namespace varve::sim
