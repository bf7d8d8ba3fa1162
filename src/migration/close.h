#pragma once

#include "migration/old_log.h"

namespace varve::format2 {

// Ends an old log where it has been read to, by all that a candidate of release 0.2.0 does. After
// that no old node can confirm a later record, or begin an epoch. The last record's lease must have
// run out. Any number of nodes may do this at once, and each finishes what another has begun.
//
// Fails with kExists if an old node has won one of the slots, and the log must be read again.
Task<Status> Close(Store& store, ClusterId cluster, const OldLog& log);

}  // namespace varve::format2
