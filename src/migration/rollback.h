#pragma once

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve::format2 {

// As varve::HasLost, for a record that a node of any release may have noted.
Task<Result<bool>> HasLost(Store& store, ClusterId cluster, LogPosition confirmed);

}  // namespace varve::format2
