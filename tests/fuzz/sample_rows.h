#pragma once

#include "tests/table/test_storage.h"

namespace varve::fuzz {

// Several versions of a few keys, with deletes, a value that compresses and one that is large.
inline TestRows SampleRows(int64_t after_ts) {
  TestRows rows;
  for (int i = 1; i <= 9; ++i) {
    rows.push_back({fmt::format("k{}", i * i % 7), Timestamp{after_ts + i},
                    i % 4 == 0 ? RowKind::kDelete : RowKind::kInline,
                    std::string(i % 4 == 0 ? 0 : 12 * i, 'v')});
  }
  return rows;
}

}  // namespace varve::fuzz
