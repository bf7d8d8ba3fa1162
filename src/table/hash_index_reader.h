#pragma once

#include "base/task.h"
#include "table/hash_index.h"
#include "table/storage.h"

namespace varve {

// The table's hash index, which is empty if it has none. Its size is set aside in the memory cache.
// Fails as the cache's reads do, and with kOverloaded if there is no room.
Task<Result<HashIndex>> LoadHashIndex(const Storage& storage, const TableInfo& table);

// Reads the whole table. Fails with kCorrupt if its hash index is damaged, or would mislead a
// lookup.
Task<Status> VerifyHashIndex(const Storage& storage, const TableInfo& table);

}  // namespace varve
