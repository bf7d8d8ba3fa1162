#pragma once

#include <atomic>
#include <span>
#include <string_view>
#include <vector>

#include <absl/numeric/int128.h>

#include "table/hash_index.h"
#include "table/table_info.h"

namespace varve {

// All that it takes to rule a table out, in one line of the processor's cache.
class alignas(64) OpenTable {
 public:
  const TableInfo& info() const { return *info_; }
  Timestamp oldest_ts() const { return oldest_ts_; }

  // Null until it has been loaded, and empty if the table has none to use. Any thread may call.
  const HashIndex* index() const {
    return indexed_.load(std::memory_order_acquire) ? &index_ : nullptr;
  }
  // Only the first call counts. One thread at a time may call.
  void SetIndex(HashIndex index) const;

 private:
  friend class OpenRun;

  const TableInfo* info_ = nullptr;
  Timestamp oldest_ts_;
  // An index makes lookups faster, and changes no answer.
  mutable std::atomic<bool> indexed_ = false;
  mutable HashIndex index_;
};

// A run's tables, laid out for point reads.
class OpenRun {
 public:
  // A key's first 16 bytes, as a number. Where two differ, they sort as their keys do.
  using KeyHead = absl::uint128;
  static KeyHead HeadOf(std::string_view key);

  // The tables are a run's, and must outlive it.
  explicit OpenRun(std::span<const TableInfo> tables);

  // The first table that does not end before the row that a read at `at` wants. Null if there is
  // none.
  const OpenTable* Choose(std::string_view key, KeyHead head, Timestamp at) const;
  std::span<const OpenTable> tables() const { return tables_; }

 private:
  std::vector<KeyHead> last_heads_;
  std::vector<OpenTable> tables_;
};

}  // namespace varve
