#pragma once

#include "sim/run/plan.h"

namespace varve::sim {

// Gives the plan's nodes their CopyTuning.
void DrawCopyTunings(Random random, Plan& plan);

}  // namespace varve::sim
