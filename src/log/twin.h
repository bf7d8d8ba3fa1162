// A record that lands after its leader's lease has lapsed may have a fence on its way to the same
// name, and a store with a failing drive can let that replace it. So the leader keeps a second
// copy, the twin, under a name that no candidate writes. A twin outranks a fence in its slot (L12).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/task.h"
#include "log/record.h"
#include "log/roots.h"
#include "store/store.h"

namespace varve {

// It sorts just after the record's own name. The twin's bytes are the same as the record's.
std::string TwinName(std::string_view record_name);
std::optional<LogPosition> ParseTwinName(std::string_view name);

Task<Result<bool>> HasTwin(Store& store, LogPosition position);
// Replaces `fence` by the twin in its slot, if there is one. Gives the newest root, by whose floor
// the caller must judge either (L5). Fails with kCorrupt if the twin is damaged.
Task<Result<Root>> PreferTwin(Store& store, ClusterId cluster, Roots& roots, Record& fence);

}  // namespace varve
