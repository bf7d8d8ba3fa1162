#include <algorithm>
#include <span>

#include "base/hooks.h"
#include "compaction/blob_plan.h"
#include "compaction/jobs.h"
#include "compaction/rewriter.h"
#include "compaction/run_plan.h"
#include "compaction/slice_plan.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

Counter written_bytes("compaction_written_bytes", "Bytes of tables that compaction wrote");

constexpr std::array kSpaces = {Space::kRows, Space::kTokens};

using Tables = std::vector<TableInfo>;

auto IsExpired(const ClusterState& state) {
  return [&state](const TableInfo& table) { return table.newest_ts <= state.token_horizon; };
}

// One pass over the due tables ends before the next begins.
std::vector<ObjectId> BlobsToDrainNow(const Checkpoint& checkpoint, Room room) {
  if (AnyTableIsDue(checkpoint.manifest().tree.row_runs)) return {};
  return BlobsToDrain(checkpoint.manifest(), checkpoint.storage().tuning, room);
}

StorageTuning TuningFor(const Checkpoint& checkpoint, Room room) {
  return Scaled(checkpoint.storage().tuning, Extent::Of(checkpoint.manifest().tree), room);
}

auto Overlapping(Tables& tables, const Slice& slice) {
  return std::ranges::subrange(
      std::ranges::lower_bound(tables, slice.first_key, {}, &TableInfo::last_key),
      std::ranges::upper_bound(tables, slice.last_key, {}, &TableInfo::first_key));
}

// Takes the next step of one merge.
class MergeStep {
 public:
  MergeStep(const Checkpoint& base, const StorageTuning& tuning, Rewriter& rewriter, Space space,
            std::vector<Run>& runs, Merge merge)
      : storage_(base.storage()),
        tuning_(tuning),
        state_(base.manifest().cut.state),
        rewriter_(rewriter),
        space_(space),
        runs_(std::span(runs).subspan(merge.first, merge.target - merge.first + 1)),
        beneath_(std::span(runs).subspan(merge.target + 1)) {}

  Task<Status> Take() {
    for (Run& run : runs_) run.merging = &run != &runs_.back();
    MoveLoneTables(runs_, tuning_);
    const std::optional<Slice> slice = NextSlice(runs_, tuning_);
    if (!slice) co_return kOk;

    CO_ASSIGN_OR_RETURN(const Tables merged, co_await WriteMerged(*slice));
    for (Run& run : runs_) {
      const auto inputs = Overlapping(run.tables, *slice);
      CO_ASSIGN_OR_RETURN(Tables outputs, co_await WriteRest(inputs, *slice));
      if (!run.merging) outputs.insert(outputs.begin(), merged.begin(), merged.end());
      run.tables.insert(run.tables.erase(inputs.begin(), inputs.end()), outputs.begin(),
                        outputs.end());
    }
    co_return kOk;
  }

 private:
  Task<Result<Tables>> WriteMerged(const Slice& slice) {
    std::vector<std::unique_ptr<RowCursor>> cursors;
    for (Run& run : runs_) {
      cursors.push_back(
          NewRunCursor(storage_, Overlapping(run.tables, slice), {}, {.stop_key = slice.last_key}));
    }
    const bool older_beneath = std::ranges::any_of(
        beneath_, [&](Run& run) { return !Overlapping(run.tables, slice).empty(); });
    return rewriter_.Write({space_, NewMergingCursor(std::move(cursors)),
                            RowFilter(space_, state_, older_beneath), slice.last_key});
  }

  // The part of the last input that lies beyond the slice stays in its run, as it is.
  Task<Result<Tables>> WriteRest(std::span<const TableInfo> inputs, const Slice& slice) {
    if (inputs.empty() || inputs.back().last_key <= slice.last_key) co_return Tables();
    REACHED("compaction.table_split");
    co_return co_await rewriter_.Write(
        {space_, NewRunCursor(storage_, inputs.last(1), {slice.last_key, Timestamp{}})});
  }

  const Storage& storage_;
  const StorageTuning& tuning_;
  const ClusterState& state_;
  Rewriter& rewriter_;
  Space space_;
  std::span<Run> runs_;
  std::span<Run> beneath_;
};

}  // namespace

bool NeedsCompaction(const Checkpoint& checkpoint, Room room) {
  const Tree& tree = checkpoint.manifest().tree;
  const ClusterState& state = checkpoint.manifest().cut.state;
  const StorageTuning& tuning = checkpoint.storage().tuning;
  const auto has_expired = [&](const Run& run) {
    return std::ranges::any_of(run.tables, IsExpired(state));
  };
  return NextMerge(tree.row_runs, tuning) || NextMerge(tree.token_runs, tuning) ||
         std::ranges::any_of(tree.token_runs, has_expired) ||
         IsWorthPurging(tree, state.horizon, room) || !BlobsToDrainNow(checkpoint, room).empty();
}

bool CompactionIsBehind(const Checkpoint& checkpoint) {
  const Tree& tree = checkpoint.manifest().tree;
  return std::max(tree.row_runs.size(), tree.token_runs.size()) >
         2 * checkpoint.storage().tuning.runs;
}

Task<Result<TreeEdit>> Compact(Job job) {
  const Manifest& base = job.base->manifest();
  const StorageTuning tuning = TuningFor(*job.base, job.room);
  Tree tree = base.tree;
  TreeEdit edit;

  for (Run& run : tree.token_runs) {
    if (std::erase_if(run.tables, IsExpired(base.cut.state)) > 0) {
      REACHED("compaction.tokens_expired");
    }
  }
  RemoveEmptyRuns(tree.token_runs);
  if (IsWorthPurging(tree, base.cut.state.horizon, job.room)) {
    StartPurge(tree.row_runs, base.cut.state.horizon);
  }
  edit.stop_draining = job.room != Room::kAmple && StopDrainingIfTooMuch(tuning, tree);
  edit.start_draining = BlobsToDrainNow(*job.base, job.room);
  StartDraining(edit.start_draining, tuning, tree);

  Rewriter rewriter(job, tuning, tree.blobs);
  for (const Space space : kSpaces) {
    std::vector<Run>& runs = tree.runs(space);
    SinkTables(runs, tuning);
    if (const std::optional<Merge> merge = NextMerge(runs, tuning)) {
      MergeStep step(*job.base, tuning, rewriter, space, runs, *merge);
      CO_RETURN_IF_ERROR(co_await step.Take());
      RemoveEmptyRuns(runs);
    }
    edit.runs(space) = {.replaced = base.tree.runs(space).size(), .replacements = std::move(runs)};
  }
  CO_ASSIGN_OR_RETURN(edit.blobs, co_await rewriter.Finish(written_bytes));
  co_return edit;
}

}  // namespace varve
