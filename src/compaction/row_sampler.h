// How the leader knows how much of a tree is dead without reading it. Each table lists a few of its
// rows, and a flush that overwrites one of those notes when.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "table/row.h"
#include "table/table_info.h"

namespace varve {

uint64_t SampleHash(std::string_view key);
// By their hashes.
using SampleKeys = absl::flat_hash_map<uint64_t, std::string>;

// Draws one table's samples by priority sampling: a row's priority is its weight over a uniform
// number, and the highest win. The number is a hash of the row's identity, so the same rows tend to
// be drawn again when they are rewritten.
class RowSampler {
 public:
  // `dead_ts` is as in RowSample.
  void Add(const RowView& row, uint64_t weight, Timestamp dead_ts);
  // The samples of the rows added since the last call, which make up `table`. Adds their keys to
  // `keys`.
  std::vector<RowSample> Take(const TableInfo& table, SampleKeys& keys);

 private:
  struct Candidate {
    double priority = 0;
    RowSample sample;
    std::string key;
  };

  std::vector<Candidate> highest_;  // A heap, with the lowest of them first.
};

// An estimate of how much of the table, and of the values that it points to, no read at or above
// `horizon` needs.
double DeadShare(const TableInfo& table, Timestamp horizon);

}  // namespace varve
