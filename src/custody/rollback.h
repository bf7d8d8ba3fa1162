#pragma once

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// Whether the store has lost a record that a leader confirmed, and has not just collected it. That
// is so if it was rolled back, even if other leaders have gone on from there. Fails with
// kUnavailable if that is only reported (O6).
Task<Result<bool>> HasLost(Store& store, ClusterId cluster, LogPosition confirmed);
using LossCheck = decltype(&HasLost);

// The verdict on a record that is missing, and was not collected.
Result<bool> IsLostIfMissing(const Store& store, LogPosition confirmed);

}  // namespace varve
