// A timer or an index's entry has a row's key inside its own. They sort by time or by term, so a
// PURGE (C5) can find those of its rows only by a pass over their keys.
#pragma once

#include <optional>
#include <vector>

#include "compaction/jobs.h"
#include "layers/key_span.h"

namespace varve {

// One step of that pass, over the first of the space's keys that are `left`, as in EraseSome. It
// rewrites only the tables that have a timer or an entry which one of `rows` no longer needs.
Task<Result<TreeEdit>> EraseMentions(Job job, Space space, std::vector<KeySpan> rows,
                                     std::optional<KeySpan>& left);

}  // namespace varve
