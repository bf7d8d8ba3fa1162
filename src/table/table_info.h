#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/optional_fields.h"
#include "base/types.h"
#include "store/object_id.h"

namespace varve {

// One of a table's rows, drawn with a chance in proportion to its weight: its own bytes and those
// of the value that it points to.
struct RowSample {
  uint64_t key_hash = 0;
  Timestamp ts;
  // The weight of all the rows that it stands for.
  uint64_t weight = 0;
  // The horizon from which no read needs the row. Zero while it is its key's current value.
  Timestamp dead_ts;

  friend bool operator==(const RowSample&, const RowSample&) = default;
};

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

  // Only the leader's jobs fill and use the rest.
  // The stored size of the values that its rows point to.
  uint64_t blob_bytes = 0;
  // The latest ticket among the small blobs that its rows point to.
  Timestamp newest_small_blob;
  std::vector<RowSample> samples;
  // Compaction is to rewrite it: it holds dead rows, or may point to a draining blob.
  bool due = false;
  // In a table of tokens, the latest NOTAFTER of their writes. In one of timers, the last due.
  // In one of rows, the latest expiry, so zero if none of them expires.
  Timestamp latest_deadline;
  OptionalFields optional_fields;

  friend bool operator==(const TableInfo&, const TableInfo&) = default;
};

// Whether all of the table's rows come before the row of `key` that a read at `ts` wants. It is
// exact for the tables that share a key, since those hold no other.
inline bool EndsBefore(const TableInfo& table, std::string_view key, Timestamp ts) {
  const int order = table.last_key.compare(key);
  return order < 0 || (order == 0 && table.oldest_ts > ts);
}

}  // namespace varve
