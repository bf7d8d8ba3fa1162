#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/task.h"
#include "layers/arena.h"
#include "layers/query.h"
#include "table/row.h"
#include "table/value_stream.h"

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

  bool has_large_values() const { return !pointers_.empty(); }

  // What the rows' keys lie in.
  std::shared_ptr<const void> memory() const { return arena_; }
  // The rows, with their large values fetched side by side.
  Task<Result<std::vector<PageRow>>> Finish(const Storage& storage);
  // The same for a page of a scan, whose `values` also begin on those that are `upcoming`.
  Task<Result<std::vector<PageRow>>> Finish(const Storage& storage, ValueStream& values,
                                            std::span<const BlobPointer> upcoming);

 private:
  std::string_view Copy(std::string_view bytes);

  bool keys_only_;
  std::shared_ptr<Arena> arena_ = std::make_shared<Arena>();
  std::vector<PageRow> rows_;
  uint64_t bytes_ = 0;
  std::vector<BlobPointer> pointers_;
  std::vector<size_t> pointer_rows_;
};

}  // namespace varve
