#pragma once

#include <span>

#include "layers/checkpoint.h"
#include "log/record.h"

namespace varve::format2 {

// Releases before 0.2.0 kept no sign that a cluster was restored, or of when it began, so they
// answered for the time between its backup and its start (G3). That time holds no commit. So
// unless something shows that the cluster was running at its horizon, or that `init` made it, this
// refuses the timestamps from there to its first sign of life.
//
// `log` is all that follows the checkpoint, as Migrate gives it, and its last batch gets the new
// state. This may read the keys of every table, and fails with kUnavailable if the store does.
Task<Status> MarkLostHistory(const Checkpoint& checkpoint, std::span<varve::Record> log);

}  // namespace varve::format2
