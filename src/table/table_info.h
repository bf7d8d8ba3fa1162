#pragma once

#include <string>

#include "base/types.h"
#include "store/object_id.h"

namespace varve {

// What a manifest knows about a table: enough to skip it, open it, or choose it for compaction.
struct TableInfo {
  ObjectId id;
  uint64_t size = 0;
  // The root block is the table's last bytes.
  uint64_t root_size = 0;
  std::string first_key;
  std::string last_key;
  Timestamp oldest_ts;
  Timestamp newest_ts;
  uint64_t rows = 0;
  uint64_t deletes = 0;
};

}  // namespace varve
