#include "compaction/merge_step.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "base/hooks.h"
#include "compaction/stack.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

using Tables = std::vector<TableInfo>;

auto Overlapping(auto& tables, const Slice& slice) {
  return std::ranges::subrange(
      std::ranges::lower_bound(tables, slice.first_key, {}, &TableInfo::last_key),
      std::ranges::upper_bound(tables, slice.last_key, {}, &TableInfo::first_key));
}

// The rows of some tables, from one key and before another.
class BoundedCursor final : public RowCursor {
 public:
  BoundedCursor(const Storage& storage, std::span<const TableInfo> tables, std::string_view first,
                std::string end)
      : end_(std::move(end)), rows_(NewRunCursor(storage, tables, {first}, {.stop_key = end_})) {
    Follow();
  }

  Task<Status> Load() override {
    CO_RETURN_IF_ERROR(co_await rows_->Load());
    Follow();
    co_return kOk;
  }

  void SkipTo(Timestamp ts) override {
    rows_->SkipTo(ts);
    Follow();
  }

 private:
  void Follow() {
    if (rows_->waiting()) {
      state_ = State::kWaiting;
    } else if (rows_->done() || rows_->row().key >= end_) {
      state_ = State::kDone;
    } else {
      state_ = State::kOnRow;
      row_ = rows_->row();
    }
  }

  std::string end_;
  std::unique_ptr<RowCursor> rows_;
};

// Writes back, as they are, the parts of these tables that lie outside the slice.
Task<Result<Tables>> WriteOutside(const Storage& storage, Rewriter& rewriter, Space space,
                                  std::span<const TableInfo> inputs, const Slice& slice) {
  Tables outputs;
  if (!inputs.empty() && inputs.front().first_key < slice.first_key) {
    REACHED("compaction.table_split_at_start");
    CO_ASSIGN_OR_RETURN(
        outputs, co_await rewriter.Write({space, std::make_unique<BoundedCursor>(
                                                     storage, inputs, "", slice.first_key)}));
  }
  if (!inputs.empty() && inputs.back().last_key > slice.last_key) {
    REACHED("compaction.table_split");
    CO_ASSIGN_OR_RETURN(
        const Tables rest,
        co_await rewriter.Write(
            {space, NewRunCursor(storage, inputs.last(1), {slice.last_key, Timestamp{}})}));
    outputs.insert(outputs.end(), rest.begin(), rest.end());
  }
  co_return outputs;
}

bool Precedes(const TableInfo& a, const TableInfo& b) {
  return std::tie(a.first_key, b.newest_ts) < std::tie(b.first_key, a.newest_ts);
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
  const Storage& storage = base.storage();
  const std::span<Run> upper = runs.first(runs.size() - 1);
  const ClusterState& state = base.manifest().cut.state;
  const Timestamp horizon = HorizonOf(space, state);
  Tables kept;
  std::deque<Tables> read;
  const auto to_read = [&](std::span<const TableInfo> tables) -> const Tables& {
    return read.emplace_back(ToRead(tables, horizon, rewriter.tuning(), kept));
  };
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (Run& run : upper) {
    cursors.push_back(std::make_unique<BoundedCursor>(storage,
                                                      to_read(Overlapping(run.tables, slice)),
                                                      slice.first_key, KeyAfter(slice.last_key)));
  }

  // The last run's tables are taken whole, since their rows stay in it either way.
  Tables& target = runs.back().tables;
  const auto inputs = Overlapping(target, slice);
  Slice whole = slice;
  if (!inputs.empty()) {
    whole = {std::min(slice.first_key, inputs.front().first_key),
             std::max(slice.last_key, inputs.back().last_key)};
  }
  cursors.push_back(NewRunCursor(storage, to_read(inputs)));
  std::ranges::sort(kept, Precedes);
  const bool older_beneath = std::ranges::any_of(
      beneath, [&](const Run& run) { return !Overlapping(run.tables, whole).empty(); });
  CO_ASSIGN_OR_RETURN(Tables merged,
                      co_await rewriter.Write({space, NewMergingCursor(std::move(cursors)),
                                               RowFilter(space, state, older_beneath), kept}));
  merged.insert(merged.end(), kept.begin(), kept.end());
  std::ranges::sort(merged, Precedes);
  Replace(target, inputs, merged);

  for (Run& run : upper) {
    const auto overlapping = Overlapping(run.tables, slice);
    CO_ASSIGN_OR_RETURN(const Tables outside,
                        co_await WriteOutside(storage, rewriter, space, overlapping, slice));
    Replace(run.tables, overlapping, outside);
  }
  co_return kOk;
}

}  // namespace varve
