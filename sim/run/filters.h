// Filtered scans, and what they must return. Each choice here follows from its argument, so that a
// seed's other choices do not depend on it.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "layers/query.h"
#include "sim/world/random.h"

namespace varve::sim {

// For some values, JSON of the same size that a filter may keep. A few of those are malformed.
Bytes MaybeAsJson(Bytes value);

// One that those values have in their fields.
const char* AnyScalar(Random& random);

RangeQuery MaybeFiltered(RangeQuery query);

// Drops the rows that the filter does not keep, and cuts the rest down to its fields, which are
// then in `texts`. It parses and compares by other means than a node does.
void ApplyFilter(const Filter& filter, std::vector<PageRow>& rows, std::deque<std::string>& texts);

}  // namespace varve::sim
