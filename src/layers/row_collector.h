#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/task.h"
#include "layers/query.h"
#include "table/row.h"
#include "table/value_stream.h"

namespace varve {

// Gathers the rows of a page. It copies them once, in the form in which they are sent, so a slow
// client holds neither a View nor blocks that are mostly other rows.
class RowCollector {
 public:
  // It fills the rows and pieces of `page`, which must stay in place.
  RowCollector(Page& page, const RangeQuery& query)
      : page_(page), format_(query.format), keys_only_(query.keys_only) {}

  // Adds a row with its value, or with where to fetch that.
  void Add(const RowView& row);
  void Add(const RowView& row, const BlobPointer& large);

  // Puts what has been added among the page's pieces. Finish does so too.
  void EndPiece();

  // Of keys and values, large ones included.
  uint64_t bytes() const { return bytes_; }
  bool has_large_values() const { return !pointers_.empty(); }

  // Fetches the large values side by side, and begins on those that are `upcoming`. If the store is
  // too slow for all to be asked for by `ask_until`, the page ends before the first that it lacks,
  // and it gives false.
  Task<Result<bool>> Finish(const Storage& storage, ValueStream& values,
                            std::span<const BlobPointer> upcoming, Instant ask_until);

 private:
  struct Place {
    size_t row;
    size_t piece;
    size_t head_bytes;  // What the row has at the end of the piece before.
  };

  // Writes all that comes before the value, and leaves room for the rest. Gives its size.
  size_t Begin(const RowView& row, size_t value_size, size_t copied_value_size);
  void End(const RowView& row);
  std::string_view Copy(std::string_view bytes);

  Page& page_;
  const RowFormat* format_;
  bool keys_only_;
  uint64_t bytes_ = 0;
  std::vector<BlobPointer> pointers_;
  std::vector<Place> places_;  // Of their values.

  std::shared_ptr<char[]> chunk_;  // NOLINT(*-c-arrays)
  char* piece_ = nullptr;
  char* next_ = nullptr;
  char* end_ = nullptr;
  size_t chunks_bytes_ = 0;
};

}  // namespace varve
