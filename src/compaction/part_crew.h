#pragma once

#include <vector>

#include "compaction/rewriter.h"

namespace varve {

// Writes the parts of a step, and gives each one's tables. While the store has room, it has the
// owners of their ranges write them, and divides them among the job's threads if the budget allows
// more than one can do. The rewriter counts all that they add and drop.
Task<Result<std::vector<std::vector<TableInfo>>>> WriteParts(Rewriter& rewriter,
                                                             std::vector<Part> parts);

}  // namespace varve
