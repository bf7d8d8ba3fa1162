// Once a lease has lapsed, a record and some fences may be on their way to one slot, and a store
// with a failing drive can let one replace another. So whoever relies on such a slot first creates
// a copy of what it found there, the twin. The first twin decides what the slot holds (L12).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// It sorts just after the record's own name. The twin is sealed as the record is.
std::string TwinName(std::string_view record_name);
std::optional<LogPosition> ParseTwinName(std::string_view name);

// Unset if there is none, or it was collected (L5). Fails with kCorrupt if it is damaged.
Task<Result<std::optional<Record>>> ReadTwin(Store& store, ClusterId cluster, LogPosition position);

// Makes `object`, which is `record` sealed, the twin of its slot. Fails with kExists if the twin is
// something else, and with kUnavailable if it is worth another try.
Task<Status> CreateTwin(Store& store, ClusterId cluster, Record record, Bytes object);

}  // namespace varve
