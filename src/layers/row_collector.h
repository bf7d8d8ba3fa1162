#pragma once

#include <memory>
#include <span>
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
  explicit RowCollector(bool keys_only) : keys_only_(keys_only) {}

  // A delete gets an empty value. Fails with kCorrupt.
  Status Add(const RowView& row);

  size_t count() const { return rows_.size(); }
  // Of keys and values, large ones included.
  uint64_t bytes() const { return bytes_; }

  // The rows, with their large values fetched side by side.
  Task<Result<std::vector<PageRow>>> Finish(Storage storage);

 private:
  struct LargeValue {
    size_t row;
    BlobPointer pointer;
  };

  std::string_view Copy(std::string_view bytes);
  Task<Status> FetchLargeValues(Storage storage, std::span<PageRow> rows);

  bool keys_only_;
  std::shared_ptr<Arena> arena_ = std::make_shared<Arena>();
  std::vector<RowView> rows_;
  uint64_t bytes_ = 0;
  std::vector<LargeValue> large_values_;
  size_t next_large_value_ = 0;
};

}  // namespace varve
