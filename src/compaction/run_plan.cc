#include "compaction/run_plan.h"

#include <algorithm>
#include <span>

#include "base/hooks.h"
#include "compaction/stack.h"

namespace varve {
namespace {

// A merge's growth is its size over that of its largest run. This much is always worth its cost.
constexpr double kGoodGrowth = 3.5;

double SizeOf(const Run& run) { return static_cast<double>(run.bytes()); }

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

// Where the stack would go in the run, unless it overlaps one there.
std::optional<ptrdiff_t> PlaceIn(const Run& run, const Stack& stack) {
  const auto next =
      std::ranges::lower_bound(run.tables, stack.first_key(), {}, &TableInfo::last_key);
  if (next != run.tables.end() && next->first_key <= stack.last_key()) return std::nullopt;
  return next - run.tables.begin();
}

// False if the stack overlaps the first of the runs.
bool Sink(const Stack& stack, std::span<Run> beneath) {
  const auto blocked =
      std::ranges::find_if(beneath, [&](const Run& run) { return !PlaceIn(run, stack); });
  if (blocked == beneath.begin()) return false;
  Run& run = blocked[-1];
  run.tables.insert(run.tables.begin() + PlaceIn(run, stack).value(), stack.tables.begin(),
                    stack.tables.end());
  return true;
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
  return std::nullopt;
}

uint64_t BytesToMerge(const std::vector<Run>& runs, const StorageTuning& tuning) {
  const Merge next = NextMerge(runs, tuning).value_or(Merge{});
  uint64_t bytes = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (runs[i].merging || (next.first <= i && i < next.target)) bytes += runs[i].bytes();
  }
  return bytes;
}

bool HasDueTable(const Run& run) { return std::ranges::any_of(run.tables, &TableInfo::due); }

bool AnyTableIsDue(const std::vector<Run>& runs) { return std::ranges::any_of(runs, HasDueTable); }

void SinkTables(std::vector<Run>& runs, const StorageTuning& tuning) {
  if (std::ranges::any_of(runs, &Run::merging)) return;
  std::vector<Run> sunk = runs;
  for (size_t i = sunk.size(); i-- > 0;) {
    // Tiny runs are better merged, or their tables would pile up.
    if (IsSmallTable(sunk[i].bytes(), tuning)) continue;
    const std::span<Run> beneath = std::span(sunk).subspan(i + 1);
    std::vector<TableInfo> left;
    for (const Stack& stack : StacksOf(sunk[i])) {
      if (!Sink(stack, beneath)) left.insert(left.end(), stack.tables.begin(), stack.tables.end());
    }
    sunk[i].tables = std::move(left);
    if (sunk[i].tables.empty()) sunk.erase(sunk.begin() + static_cast<ptrdiff_t>(i));
  }
  if (sunk.size() == runs.size()) return;
  REACHED("compaction.tables_sunk");
  runs = std::move(sunk);
}

void RemoveEmptyRuns(std::vector<Run>& runs) {
  for (size_t i = runs.size(); i-- > 0;) {
    if (!runs[i].tables.empty()) continue;
    if (i > 0 && !runs[i].merging) runs[i - 1].merging = false;
    runs.erase(runs.begin() + static_cast<ptrdiff_t>(i));
  }
}

}  // namespace varve
