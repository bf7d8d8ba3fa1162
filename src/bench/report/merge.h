// One report for a run that several drivers shared.
#pragma once

#include <string>
#include <vector>

#include "bench/report/report.h"

namespace varve::bench {

// All of `results`, histograms included, as text that only the same build can unpack.
std::string Pack(const Results& results);
Result<Results> Unpack(std::string_view packed);

// What one driver would have measured of the whole load. Needs each driver of one run, once.
// Seconds are matched by their numbers, and nodes by their names.
Result<Results> Merge(std::vector<Results> drivers);

}  // namespace varve::bench
