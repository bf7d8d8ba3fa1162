#pragma once

#include "bench/report/info_poller.h"
#include "bench/report/narrator.h"

namespace varve::bench {

// Does the scenario's fault now, and gives the node that it struck. All but kStepDown need a
// cluster that the benchmark started.
Task<Result<size_t>> Strike(const Scenario& scenario, const Target& target,
                            const InfoPoller& poller, Narrator narrator);

}  // namespace varve::bench
