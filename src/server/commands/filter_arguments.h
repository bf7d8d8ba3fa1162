#pragma once

#include "server/commands/arguments.h"

namespace varve::resp {

// If `WHERE field op value` or `FIELDS n field...` comes next, steps over it, adds it to the
// query's filter, and gives true.
Result<bool> TakeFilter(Arguments& arguments, RangeQuery& query);

// Call it once all of a query's options have been taken.
Status CheckFilter(const RangeQuery& query);

}  // namespace varve::resp
