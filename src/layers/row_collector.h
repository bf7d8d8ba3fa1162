#pragma once

#include <memory>
#include <vector>

#include "base/task.h"
#include "layers/arena.h"
#include "layers/query.h"
#include "table/row.h"
#include "table/storage.h"

namespace varve {

// Gathers the rows of a reply. It copies them into one arena, so that a slow client
// holds neither a View nor blocks that are mostly other rows.
class RowCollector {
 public:
  RowCollector(bool keys_only, size_t expected_rows) : keys_only_(keys_only) {
    rows_.reserve(expected_rows);
  }

  // A delete gets an empty value. Fails with kCorrupt.
  Status Add(const RowView& row);

  size_t count() const { return rows_.size(); }
  // Of keys and values, large ones included.
  uint64_t bytes() const { return bytes_; }

  // What the rows' keys lie in.
  std::shared_ptr<const void> memory() const { return arena_; }
  // The rows, with their large values fetched side by side.
  Task<Result<std::vector<PageRow>>> Finish(Storage storage);

 private:
  struct LargeValue {
    size_t row;
    BlobPointer pointer;
  };

  std::string_view Copy(std::string_view bytes);
  Task<Status> FetchLargeValues(Storage storage);

  bool keys_only_;
  std::shared_ptr<Arena> arena_ = std::make_shared<Arena>();
  std::vector<PageRow> rows_;
  uint64_t bytes_ = 0;
  std::vector<LargeValue> large_values_;
  size_t next_large_value_ = 0;
};

}  // namespace varve
