#include "compaction/merge_step.h"

#include <algorithm>
#include <iterator>

#include "base/hooks.h"
#include "compaction/part_crew.h"
#include "compaction/stack.h"

namespace varve {
namespace {

using Tables = std::vector<TableInfo>;

auto Overlapping(auto& tables, const Slice& slice) {
  return std::ranges::subrange(
      std::ranges::lower_bound(tables, slice.first_key, {}, &TableInfo::last_key),
      std::ranges::upper_bound(tables, slice.last_key, {}, &TableInfo::first_key));
}

// Adds parts that write back, as they are, the rows of these tables that lie outside the slice.
void KeepOutside(Space space, std::span<const TableInfo> inputs, const Slice& slice,
                 std::vector<Part>& parts) {
  if (inputs.empty()) return;
  if (inputs.front().first_key < slice.first_key) {
    REACHED("compaction.table_split_at_start");
    parts.push_back({space, {{{inputs.front()}, "", slice.first_key}}});
  }
  if (inputs.back().last_key > slice.last_key) {
    REACHED("compaction.table_split");
    parts.push_back({space, {{{inputs.back()}, KeyAfter(slice.last_key)}}});
  }
}

// Gives the tables that must be read. One key's history may be of any length, so its tables above
// the horizon go to `kept` as they are, and those below are dropped unread. A small newest one is
// read, or such tables would pile up.
Tables ToRead(std::span<const TableInfo> inputs, Timestamp horizon, const StorageTuning& tuning,
              Tables& kept) {
  Tables read;
  for (size_t i = 0; i < inputs.size(); ++i) {
    const TableInfo& table = inputs[i];
    const bool follows = i > 0 && inputs[i - 1].last_key == table.first_key;
    if (table.first_key == table.last_key && table.oldest_ts > horizon && !table.due &&
        (follows || !IsSmallTable(table.size, tuning))) {
      REACHED("compaction.history_kept_whole");
      kept.push_back(table);
    } else if (follows && inputs[i - 1].oldest_ts <= horizon && table.blob_bytes == 0) {
      REACHED("compaction.history_dropped_whole");
    } else {
      read.push_back(table);
    }
  }
  return read;
}

void Replace(Tables& tables, std::ranges::subrange<Tables::iterator> inputs,
             const Tables& outputs) {
  tables.insert(tables.erase(inputs.begin(), inputs.end()), outputs.begin(), outputs.end());
}

}  // namespace

Task<Status> MergeSlice(const Checkpoint& base, Rewriter& rewriter, Space space,
                        std::span<Run> runs, std::span<const Run> beneath, Slice slice) {
  const std::span<Run> upper = runs.first(runs.size() - 1);
  const Timestamp horizon = HorizonOf(space, base.manifest().cut.state);
  Part merge{space};
  const auto to_read = [&](std::span<const TableInfo> tables) {
    return ToRead(tables, horizon, rewriter.tuning(), merge.kept);
  };
  for (Run& run : upper) {
    merge.sources.push_back(
        {to_read(Overlapping(run.tables, slice)), slice.first_key, KeyAfter(slice.last_key)});
  }

  // The last run's tables are taken whole, since their rows stay in it either way.
  Tables& target = runs.back().tables;
  const auto inputs = Overlapping(target, slice);
  Slice whole = slice;
  if (!inputs.empty()) {
    whole = {std::min(slice.first_key, inputs.front().first_key),
             std::max(slice.last_key, inputs.back().last_key)};
  }
  merge.sources.push_back({to_read(inputs)});
  std::ranges::sort(merge.kept, Precedes);
  const bool older_beneath = std::ranges::any_of(
      beneath, [&](const Run& run) { return !Overlapping(run.tables, whole).empty(); });
  merge.drops = older_beneath ? Part::Drops::kDeadRows : Part::Drops::kDeadRowsAndDeletes;

  // What each upper run gets back is the parts from the end of the one before, to its own end.
  std::vector<Part> parts = {merge};
  std::vector<size_t> ends;
  for (Run& run : upper) {
    KeepOutside(space, Overlapping(run.tables, slice), slice, parts);
    ends.push_back(parts.size());
  }
  CO_ASSIGN_OR_RETURN(std::vector<Tables> written, co_await WriteParts(rewriter, std::move(parts)));

  Tables& merged = written.front();
  merged.insert(merged.end(), merge.kept.begin(), merge.kept.end());
  std::ranges::sort(merged, Precedes);
  Replace(target, inputs, merged);
  for (size_t run = 0, part = 1; run < upper.size(); ++run) {
    Tables outside;
    for (; part < ends[run]; ++part) std::ranges::copy(written[part], std::back_inserter(outside));
    Replace(upper[run].tables, Overlapping(upper[run].tables, slice), outside);
  }
  co_return kOk;
}

}  // namespace varve
