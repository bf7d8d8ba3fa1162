// The terms of rows, and of filters. A row that meets a filter has the filter's term.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/task.h"
#include "layers/filter/filter.h"
#include "layers/index/entry.h"
#include "table/storage.h"

namespace varve {

// Unset unless the filter has an equality for each of the index's fields.
std::optional<Term> TermOf(const Filter& filter, const IndexDefinition& index);

// Each of some rows' term in each of some indexes.
class Terms {
 public:
  // Fetches the large values. One that is lost or damaged has kUnreadTerm. Fails if the store does
  // not answer. It lets other work run meanwhile.
  static Task<Result<Terms>> Read(Storage storage, std::span<const IndexDefinition> indexes,
                                  std::span<const RowView> rows);

  // Both count from zero, in the order that Read was given.
  Term at(size_t row, size_t index) const { return terms_[(row * indexes_) + index]; }

 private:
  Terms(size_t rows, size_t indexes) : indexes_(indexes), terms_(rows * indexes, kNoTerm) {}

  size_t indexes_;
  std::vector<Term> terms_;
};

// How many times a row or a value is asked for, before its failure is believed.
inline constexpr int kIndexingTries = 4;

// Whether trying later would not help.
inline bool IsLostOrDamaged(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt;
}

// About the work that Terms::Read has with this row, in bytes.
uint64_t IndexingBytes(const RowView& row);

}  // namespace varve
