#pragma once

#include <functional>

#include "bench/report/narrator.h"
#include "bench/report/report.h"
#include "bench/scenario.h"

namespace varve::bench {

// Says what is wrong with a scenario that cannot be run.
Status Validate(const Scenario& scenario, bool own_cluster);

// Loads the data, offers the load with a line each second, and then checks every key. `alongside`,
// if any, starts with the load and is cancelled when that ends. Fails only if the run cannot start:
// all that goes wrong later is in the results.
Task<Result<Results>> RunHarrowgate(Scenario scenario, Target target, Narrator narrator,
                                    std::function<Task<>()> alongside = nullptr);

// Fails if an answer was wrong or something broke down. A load that was not held is no failure.
Status Judge(const Results& results);

}  // namespace varve::bench
