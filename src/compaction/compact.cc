#include <algorithm>
#include <span>

#include "base/hooks.h"
#include "compaction/blob_plan.h"
#include "compaction/index/dead_entries.h"
#include "compaction/jobs.h"
#include "compaction/merge_step.h"
#include "compaction/new_samples.h"
#include "compaction/purge_plan.h"
#include "compaction/run_plan.h"
#include "compaction/slice_plan.h"

namespace varve {
namespace {

Counter written_bytes("compaction_written_bytes", "Bytes of tables that compaction wrote");

auto IsExpired(Space space, const ClusterState& state) {
  return [space, &state](const TableInfo& table) { return HasExpired(table, space, state); };
}

StorageTuning TuningFor(const Checkpoint& checkpoint, Room room, uint64_t most_bytes = kAnyBytes) {
  return Scaled(checkpoint.storage().tuning, Extent::Of(checkpoint.manifest().tree), room,
                most_bytes);
}

// In a measured room a job does only its own chore, so that no other can make it fail.
bool MayDo(const Job& job, Chore chore) {
  return chore == job.chore || job.most_bytes == kAnyBytes;
}

Status ChooseBlobs(const Job& job, Tree& tree, TreeEdit& edit) {
  const StorageTuning& tuning = job.base->storage().tuning;
  edit.stop_draining =
      job.room != Room::kAmple && StopDrainingIfTooMuch(tuning, job.most_bytes, tree);
  if (!MayDo(job, Chore::kDrain)) return kOk;
  // One pass over the due tables ends before the next begins.
  if (AnyTableIsDue(tree.row_runs) && !edit.stop_draining) return kOk;
  edit.start_draining =
      BlobsToDrain(tree, job.base->manifest().cut.state, tuning, job.room, job.most_bytes);
  StartDraining(edit.start_draining, tuning, tree);
  if (job.most_bytes == kAnyBytes || AnyTableIsDue(tree.row_runs)) return kOk;
  return MakeError(ErrorCode::kFull, "no blob can be repacked in {} bytes", job.most_bytes);
}

// Takes the next step of one merge.
Task<Status> Advance(const Checkpoint& base, Rewriter& rewriter, Space space, std::span<Run> all,
                     Merge merge) {
  const StorageTuning& tuning = rewriter.tuning();
  const std::span<Run> runs = all.subspan(merge.first, merge.target - merge.first + 1);
  for (Run& run : runs) run.merging = &run != &runs.back();
  MoveLoneTables(runs, tuning);
  const std::optional<Slice> slice = NextSlice(runs, tuning);
  if (!slice) co_return kOk;
  co_return co_await MergeSlice(base, rewriter, space, runs, all.subspan(merge.target + 1), *slice);
}

// For when no merge of entries is under way.
Task<Status> DropDeadEntries(const Checkpoint& base, Rewriter& rewriter, std::span<Run> runs) {
  const std::optional<DeadEntries> dead =
      FindDeadEntries(runs, base.manifest().cut.state.horizon, rewriter.tuning());
  if (!dead) co_return kOk;
  REACHED("index.dead_entries_dropped");
  const Merge merge{dead->first_run, runs.size() - 1};
  if (merge.first < merge.target) {
    co_return co_await Advance(base, rewriter, Space::kEntries, runs, merge);
  }
  co_return co_await MergeSlice(base, rewriter, Space::kEntries, runs.last(1), {}, dead->slice);
}

// Rewrites some of the due tables of one run, which may be part of a merge.
Task<Status> Drain(const Checkpoint& base, Rewriter& rewriter, std::span<Run> from_due) {
  const std::span<Run> run = from_due.first(1);
  const double share = rewriter.job().room == Room::kAmple
                           ? MovingShare(run.front(), rewriter.draining(), rewriter.tuning())
                           : 1;
  const std::optional<Slice> slice = NextSlice(run, rewriter.tuning(), share);
  if (!slice) co_return kOk;
  co_return co_await MergeSlice(base, rewriter, Space::kRows, run, from_due.subspan(1), *slice);
}

Task<Status> Carry(const Checkpoint& base, Rewriter& rewriter, std::span<Run> runs, Purge purge,
                   TreeEdit& edit) {
  REACHED("compaction.purged");
  const Slice& slice = purge.slice;
  CO_RETURN_IF_ERROR(
      co_await MergeSlice(base, rewriter, Space::kRows, runs.subspan(purge.first_run), {}, slice));
  edit.purge_horizon = base.manifest().cut.state.horizon;
  for (const TableInfo& table : runs.back().tables) {
    if (table.first_key >= slice.first_key && table.last_key <= slice.last_key) {
      edit.purged.insert(table.id);
    }
  }
  co_return kOk;
}

// One step on the rows, for the job's chore if that has work.
Task<Status> DoChore(const Job& job, Rewriter& rewriter, Tree& tree, TreeEdit& edit) {
  const Checkpoint& base = *job.base;
  const StorageTuning& tuning = rewriter.tuning();
  std::vector<Run>& runs = tree.row_runs;
  for (const Chore chore : {job.chore, Chore::kMerge, Chore::kDrain, Chore::kPurge}) {
    if (!MayDo(job, chore)) continue;
    if (chore == Chore::kMerge) {
      if (const std::optional<Merge> merge = NextMerge(runs, tuning)) {
        co_return co_await Advance(base, rewriter, Space::kRows, runs, *merge);
      }
    } else if (chore == Chore::kDrain) {
      if (const auto due = std::ranges::find_if(runs, HasDueTable); due != runs.end()) {
        co_return co_await Drain(base, rewriter, {due, runs.end()});
      }
    } else if (const auto purge =
                   NextPurge(tree, base.manifest().cut.state.horizon, tuning, job.room,
                             job.most_bytes - std::min(job.most_bytes,
                                                       tree.blobs.totals().draining_live_bytes))) {
      if (std::ranges::any_of(runs, &Run::merging)) REACHED("compaction.purged_amid_merge");
      co_return co_await Carry(base, rewriter, runs, *purge, edit);
    }
  }
  co_return kOk;
}

uint64_t BytesToDrain(const Checkpoint& checkpoint, Room room) {
  const Tree& tree = checkpoint.manifest().tree;
  uint64_t bytes = 0;
  for (const Run& run : tree.row_runs) {
    for (const TableInfo& table : run.tables) bytes += table.due ? table.size : 0;
  }
  // The passes to come count too, or the claim would fall as each one ends, however many wait.
  if (bytes > 0) {
    return bytes + tree.blobs.totals().draining_live_bytes +
           BytesOfSurplusBlobs(tree, checkpoint.storage().tuning);
  }
  const ClusterState& state = checkpoint.manifest().cut.state;
  for (const ObjectId id : BlobsToDrain(tree, state, checkpoint.storage().tuning, room)) {
    bytes += tree.blobs.Find(id)->live_bytes;
  }
  return bytes;
}

}  // namespace

Backlog BacklogOf(const Checkpoint& checkpoint, Room room) {
  const Tree& tree = checkpoint.manifest().tree;
  const ClusterState& state = checkpoint.manifest().cut.state;
  const StorageTuning& tuning = checkpoint.storage().tuning;
  Backlog backlog;
  for (const Space space : kSpaces) {
    const auto has_expired = [&](const Run& run) {
      return std::ranges::any_of(run.tables, IsExpired(space, state));
    };
    // Expired tables go with any step, and cost no writing.
    backlog[Chore::kMerge] += BytesToMerge(tree.runs(space), tuning) +
                              (std::ranges::any_of(tree.runs(space), has_expired) ? 1 : 0);
  }
  if (const auto dead = FindDeadEntries(tree.entry_runs, state.horizon, tuning)) {
    backlog[Chore::kMerge] += tree.entry_runs[dead->first_run].bytes();
  }
  if (const auto purge =
          NextPurge(tree, state.horizon, TuningFor(checkpoint, room), room, kAnyBytes)) {
    backlog[Chore::kPurge] = purge->backlog_bytes;
  }
  backlog[Chore::kDrain] = BytesToDrain(checkpoint, room);
  return backlog;
}

bool CompactionIsBehind(const Checkpoint& checkpoint) {
  return checkpoint.manifest().tree.most_runs() > 2 * checkpoint.storage().tuning.runs;
}

bool DrainHasStalled(const Checkpoint& checkpoint) {
  const Tree& tree = checkpoint.manifest().tree;
  return !AnyTableIsDue(tree.row_runs) && tree.blobs.totals().draining_live_bytes > 0;
}

Task<Result<TreeEdit>> Compact(Job job) {
  const Manifest& base = job.base->manifest();
  const StorageTuning tuning = TuningFor(*job.base, job.room, job.most_bytes);
  Tree tree = base.tree;
  TreeEdit edit;

  for (const Space space : kSpaces) {
    for (Run& run : tree.runs(space)) {
      if (std::erase_if(run.tables, IsExpired(space, base.cut.state)) > 0) {
        REACHED("compaction.tokens_expired");
      }
    }
    RemoveEmptyRuns(tree.runs(space));
  }
  CO_RETURN_IF_ERROR(ChooseBlobs(job, tree, edit));

  Rewriter rewriter(job, tuning, tree.blobs.Draining());
  for (const Space space : kSpaces) SinkTables(tree.runs(space), tuning);
  CO_RETURN_IF_ERROR(co_await DoChore(job, rewriter, tree, edit));
  for (const Space space : kSpaces) {
    std::vector<Run>& runs = tree.runs(space);
    // The chore was the users' rows' step. The other spaces are only ever merged.
    if (space != Space::kRows && MayDo(job, Chore::kMerge)) {
      if (const std::optional<Merge> merge = NextMerge(runs, tuning)) {
        CO_RETURN_IF_ERROR(co_await Advance(*job.base, rewriter, space, runs, *merge));
      } else if (space == Space::kEntries) {
        CO_RETURN_IF_ERROR(co_await DropDeadEntries(*job.base, rewriter, runs));
      }
    }
    RemoveEmptyRuns(runs);
    edit.runs[space] = {.replaced = base.tree.runs(space).size(), .replacements = std::move(runs)};
  }
  CO_ASSIGN_OR_RETURN(edit.blobs, co_await rewriter.Finish(written_bytes));
  co_await CheckNewSamples(job.base->storage(), base.tree, rewriter.sample_keys(), edit);
  co_return edit;
}

}  // namespace varve
