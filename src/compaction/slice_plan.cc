#include "compaction/slice_plan.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/hooks.h"
#include "compaction/stack.h"

namespace varve {
namespace {

struct Placed : Stack {
  bool upper = false;
  bool small = false;
  bool overlaps = false;
};

// Every table of the merge, by first key.
std::vector<Placed> Place(std::span<Run> merge, const StorageTuning& tuning) {
  std::vector<Placed> tables;
  for (const Run& run : merge) {
    for (const Stack& stack : StacksOf(run)) {
      tables.push_back({stack, &run != &merge.back(), IsSmallTable(stack.size, tuning)});
    }
  }
  std::ranges::sort(tables, {}, &Placed::first_key);
  Placed* furthest = nullptr;
  for (Placed& placed : tables) {
    if (furthest != nullptr && placed.first_key() <= furthest->last_key()) {
      placed.overlaps = furthest->overlaps = true;
    }
    if (furthest == nullptr || placed.last_key() > furthest->last_key()) furthest = &placed;
  }
  return tables;
}

}  // namespace

void MoveLoneTables(std::span<Run> merge, const StorageTuning& tuning) {
  absl::flat_hash_set<ObjectId> lone;
  std::vector<TableInfo> target;
  for (const Placed& placed : Place(merge, tuning)) {
    const bool moves = placed.upper && !placed.small && !placed.overlaps;
    for (const TableInfo& table : placed.tables) {
      if (moves) lone.insert(table.id);
      if (moves || !placed.upper) target.push_back(table);
    }
  }
  if (!lone.empty()) REACHED("compaction.table_moved_whole");
  for (Run& run : merge) {
    std::erase_if(run.tables, [&](const TableInfo& table) { return lone.contains(table.id); });
  }
  merge.back().tables = std::move(target);
}

std::optional<Slice> NextSlice(std::span<Run> merge, const StorageTuning& tuning,
                               double moving_share) {
  const bool alone = merge.size() == 1;
  const auto wanted = [&](const Placed& placed) { return alone ? placed.due() : placed.upper; };
  std::vector<Placed> tables = Place(merge, tuning);
  const auto first_wanted = std::ranges::find_if(tables, wanted);
  if (first_wanted == tables.end()) return std::nullopt;

  // What comes before is in the target, so at most one table of it overlaps.
  auto begin = first_wanted;
  if (begin != tables.begin() && begin[-1].last_key() >= begin->first_key()) --begin;
  const auto counted = begin;
  if (begin != tables.begin() && begin[-1].small) --begin;
  // Where tables end with their ranges, all of a young run's are small, and a drain must not take
  // the rows along with the pointers.
  const auto end = std::find_if(first_wanted, tables.end(), [&](const Placed& placed) {
    const bool joins = placed.small && (!alone || placed.blob_bytes > 0);
    return !wanted(placed) && !placed.overlaps && !joins;
  });

  // Only tables that the step uses up count, so that it always gets somewhere. A due table may have
  // values to move.
  Slice slice{begin->first_key()};
  std::ranges::sort(counted, end, {}, &Placed::last_key);
  uint64_t bytes = 0;
  for (auto placed = counted; placed != end && bytes < tuning.step_bytes; ++placed) {
    bytes += placed->size;
    if (alone) bytes += std::llround(moving_share * static_cast<double>(placed->blob_bytes));
    slice.last_key = placed->last_key();
  }
  return slice;
}

}  // namespace varve
