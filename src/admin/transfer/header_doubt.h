#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "admin/transfer/line_reader.h"

namespace varve::transfer {

// A row with only a faint sign of being a header is taken for data. If it did head a second table,
// this keeps that table's rows from replacing the first's.
class HeaderDoubt {
 public:
  void Raise(uint64_t line) { doubtful_line_ = line; }

  // Takes each row in turn. Fails if it may repeat a key from above a doubtful line.
  Status Check(std::string_view key, uint64_t line) {
    const bool full = first_lines_.size() == kMostKeys;
    if (full && doubtful_line_ == 0 && unnoted_from_ < line) return kOk;
    const size_t hash = std::hash<std::string_view>()(key);
    const auto noted = first_lines_.find(hash);
    if (noted == first_lines_.end() && full) unnoted_from_ = std::min(unnoted_from_, line);
    if ((noted == first_lines_.end() ? unnoted_from_ : noted->second) < doubtful_line_) {
      return BadLine(line,
                     "this may replace a row above line {}, where another table may begin. "
                     "Give --headers keep if that is data, or else import each part by itself",
                     doubtful_line_);
    }
    if (!full) first_lines_.try_emplace(hash, line);
    return kOk;
  }

 private:
  static constexpr size_t kMostKeys = 100'000;

  absl::flat_hash_map<size_t, uint64_t> first_lines_;  // By the hash of a key.
  uint64_t unnoted_from_ = UINT64_MAX;  // The first line whose key there was no room for.
  uint64_t doubtful_line_ = 0;          // The last.
};

}  // namespace varve::transfer
