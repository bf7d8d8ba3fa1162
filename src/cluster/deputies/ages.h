#pragma once

#include "base/task.h"
#include "cluster/context/context.h"

namespace varve {

// A read by age needs the store's date from after it arrived, which shows a freeze that the log
// lacks (F9). Deputies' proofs bring none, so this asks the store whenever `date_demand` says so.
Task<> KeepAgesDated(NodeContext& node);

}  // namespace varve
