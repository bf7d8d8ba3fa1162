#include "leader/jobs/run_plan.h"

#include <algorithm>

#include "base/hooks.h"
#include "leader/jobs/row_sampler.h"

namespace varve {
namespace {

// A merge's growth is its size over that of its largest run. This much is always worth its cost.
constexpr double kGoodGrowth = 3.5;
// A purge rewrites the tables, so it must free this share of their bytes. Large values make that
// easy, so it must also free a share of the whole store.
constexpr uint64_t kDeadPercentOfTables = 20;
constexpr uint64_t kDeadPercentOfStore = 2;

double SizeOf(const Run& run) {
  uint64_t bytes = 0;
  for (const TableInfo& table : run.tables) bytes += table.size;
  return static_cast<double>(bytes);
}

bool HasDueTable(const Run& run) { return std::ranges::any_of(run.tables, &TableInfo::due); }

// The merge among the newest `count` runs with the most growth, if it has more than `least_growth`.
std::optional<Merge> BestMerge(const std::vector<Run>& runs, size_t count, double least_growth) {
  std::vector<double> sizes(count);
  for (size_t i = 0; i < count; ++i) sizes[i] = SizeOf(runs[i]);
  std::optional<Merge> best;
  for (size_t first = 0; first < count; ++first) {
    double total = sizes[first];
    double largest = sizes[first];
    for (size_t target = first + 1; target < count; ++target) {
      total += sizes[target];
      largest = std::max(largest, sizes[target]);
      if (total / largest > least_growth) {
        least_growth = total / largest;
        best = {first, target};
      }
    }
  }
  return best;
}

}  // namespace

std::optional<Merge> NextMerge(const std::vector<Run>& runs, const StorageTuning& tuning) {
  const auto index = [&](auto run) { return static_cast<size_t>(run - runs.begin()); };
  const auto merging = std::ranges::find_if(runs, &Run::merging);
  const size_t fresh = index(merging);
  const bool too_many = fresh > (merging == runs.end() ? tuning.runs : tuning.runs / 2);
  if (const auto merge = BestMerge(runs, fresh, too_many ? 0 : kGoodGrowth)) return merge;
  if (merging != runs.end()) {
    return Merge{fresh, index(std::ranges::find(merging, runs.end(), false, &Run::merging))};
  }
  const auto due = std::ranges::find_if(runs, HasDueTable);
  if (due != runs.end()) return Merge{index(due), index(due)};
  return std::nullopt;
}

bool AnyTableIsDue(const std::vector<Run>& runs) { return std::ranges::any_of(runs, HasDueTable); }

bool IsWorthPurging(const std::vector<Run>& runs, Timestamp horizon) {
  if (std::ranges::any_of(runs, &Run::merging) || AnyTableIsDue(runs)) return false;
  uint64_t tables = 0;
  uint64_t values = 0;
  uint64_t dead = 0;
  for (const Run& run : runs) {
    for (const TableInfo& table : run.tables) {
      tables += table.size;
      values += table.blob_bytes;
      dead += DeadBytes(table, horizon);
    }
  }
  return 100 * dead >
         std::max(kDeadPercentOfTables * tables, kDeadPercentOfStore * (tables + values));
}

void StartPurge(std::vector<Run>& runs, Timestamp horizon) {
  PROBE("compaction.purge_started");
  for (Run& run : runs) {
    run.merging = &run != &runs.back();
    for (TableInfo& table : run.tables) table.due |= DeadBytes(table, horizon) > 0;
  }
}

void RemoveEmptyRuns(std::vector<Run>& runs) {
  for (size_t i = runs.size(); i-- > 0;) {
    if (!runs[i].tables.empty()) continue;
    if (i > 0 && !runs[i].merging) runs[i - 1].merging = false;
    runs.erase(runs.begin() + static_cast<ptrdiff_t>(i));
  }
}

}  // namespace varve
