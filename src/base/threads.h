#pragma once

#include "base/executor.h"

namespace varve {

// For a thread that works briefly each time that it wakes, and that the whole cluster waits for.
// From Linux 6.12 on, it then takes a busy core when it wakes. With CAP_SYS_NICE or an RLIMIT_NICE
// of 30, it also gets nine times another thread's share of a full machine, so that a node's own
// clients cannot starve it. See journal/starved-leader.md.
void GoAheadOfOtherThreads();

// Runs `work` on a new thread that nobody joins. Throws as std::thread does if there can be none.
void RunDetached(Callback work);

}  // namespace varve
