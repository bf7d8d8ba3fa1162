#pragma once

#include <optional>

#include "base/task.h"
#include "cluster/context/context.h"

namespace varve {

// A read by age needs the store's date from after it arrived, which shows a freeze that the log
// lacks (F9). Deputies' proofs bring none, so this asks the store whenever `date_demand` says so.
// If the store fails or is late, it has the leader ask too.
Task<> KeepAgesDated(NodeContext& node);

// The date of a request that begins now. Unset if that fails.
Task<std::optional<Timestamp>> ReadStoreDate(Store& store);

}  // namespace varve
