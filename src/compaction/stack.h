#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "layers/tree.h"
#include "table/storage.h"

namespace varve {

inline bool IsSmallTable(uint64_t size, const StorageTuning& tuning) {
  return size < tuning.table_bytes / 4;
}

// One table, or all the tables of a run that share one key. Plans never part them.
struct Stack {
  const std::string& first_key() const { return tables.front().first_key; }
  const std::string& last_key() const { return tables.back().last_key; }
  bool due() const { return std::ranges::any_of(tables, &TableInfo::due); }

  std::span<const TableInfo> tables;
  uint64_t size = 0;
  uint64_t blob_bytes = 0;
};

// They point into the run.
inline std::vector<Stack> StacksOf(const Run& run) {
  std::vector<Stack> stacks;
  for (const TableInfo& table : run.tables) {
    if (stacks.empty() || stacks.back().last_key() != table.first_key) {
      stacks.push_back({{&table, 0}});
    }
    Stack& stack = stacks.back();
    stack.tables = {stack.tables.data(), stack.tables.size() + 1};
    stack.size += table.size;
    stack.blob_bytes += table.blob_bytes;
  }
  return stacks;
}

}  // namespace varve
