#pragma once

#include "admin/verify.h"
#include "layers/checkpoint.h"

namespace varve {

// Reads every segment of changes that a backup store keeps, and notes those that are damaged or
// missing. It cannot miss the last of a span.
Task<Status> CheckSegments(Storage storage, VerifyReport& report);

}  // namespace varve
