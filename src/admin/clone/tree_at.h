#pragma once

#include <vector>

#include "admin/clone/source.h"

namespace varve {

// The source's rows and timers as they were at `source.at`, with no row that is later. It keeps the
// source's tables and blobs where it can. The tables that have later rows, and the log, it writes
// anew under `ticket`, one at a time on each of `workers`. `storage` must read both kinds.
Task<Result<Tree>> TreeAt(const CloneSource& source, Storage storage, Timestamp ticket,
                          std::vector<Executor*> workers);

}  // namespace varve
