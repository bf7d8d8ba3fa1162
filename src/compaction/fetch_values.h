#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "table/row.h"
#include "table/storage.h"

namespace varve {

// The values that these point to, checked, and in the same order. They come from the store, past
// the caches, many at once, and neighbours share a request. A request that the store does not
// answer is sent again a few times, and until `deadline`.
Task<std::vector<Result<std::string>>> FetchValues(Storage storage,
                                                   std::span<const BlobPointer> pointers,
                                                   Instant deadline = kLongAgo);

}  // namespace varve
