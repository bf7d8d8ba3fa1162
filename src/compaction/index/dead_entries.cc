#include "compaction/index/dead_entries.h"

#include <algorithm>

namespace varve {
namespace {

// Each delete ends one entry, so then a fifth of the rows are dead.
constexpr uint64_t kRowsForADelete = 10;

}  // namespace

std::optional<DeadEntries> FindDeadEntries(std::span<const Run> runs, Timestamp horizon,
                                           const StorageTuning& tuning) {
  const auto has_old_deletes = [horizon](const TableInfo& table) {
    return table.deletes > 0 && table.newest_ts <= horizon;
  };
  uint64_t rows = 0;
  uint64_t deletes = 0;
  for (const Run& run : runs) {
    for (const TableInfo& table : run.tables) {
      rows += table.rows;
      deletes += has_old_deletes(table) ? table.deletes : 0;
    }
  }
  if (deletes * kRowsForADelete <= rows) return std::nullopt;

  const auto run = std::ranges::find_if(
      runs, [&](const Run& some) { return std::ranges::any_of(some.tables, has_old_deletes); });
  auto table = std::ranges::find_if(run->tables, has_old_deletes);
  DeadEntries dead{static_cast<size_t>(run - runs.begin()), {table->first_key}};
  for (uint64_t bytes = 0;
       table != run->tables.end() && has_old_deletes(*table) && bytes < tuning.step_bytes;
       ++table) {
    bytes += table->size;
    dead.slice.last_key = table->last_key;
  }
  return dead;
}

}  // namespace varve
