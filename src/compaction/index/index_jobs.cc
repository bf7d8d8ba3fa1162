#include "compaction/index/index_jobs.h"

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "compaction/index/entry_maker.h"
#include "layers/course.h"
#include "layers/index/terms.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

Counter built_rows("index_built_rows", "Rows that this node has read to build indexes, as leader");

// A flush may be waiting for the step, and the tables that it reads are kept for only so long.
constexpr Duration kLongestStep = 2s;
// It costs a checkpoint, so however small or slow, a step takes this many keys.
constexpr size_t kLeastStepKeys = 16;
// And at most this many, whose entries it holds in memory.
constexpr size_t kMostStepKeys = 1'000'000;

using Generations = std::vector<std::shared_ptr<const Generation>>;

Task<Result<RunsEdit>> Write(EntryMaker& maker, const Job& job, const Cut& cut) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<RowCursor> entries, co_await maker.Finish());
  CO_ASSIGN_OR_RETURN(TreeEdit edit,
                      co_await FlushRows(job, Space::kEntries, std::move(entries), cut));
  co_return std::move(edit.runs[Space::kEntries]);
}

Task<Result<RunsEdit>> FlushEntries(IndexTools tools, Job job, Generations sealed, Cut cut,
                                    std::vector<IndexProgress> kept) {
  std::vector<IndexDefinition> indexes;
  indexes.reserve(kept.size());
  for (const IndexProgress& some : kept) indexes.push_back(*FindIndex(cut.state.indexes, some.id));
  if (!kept.back().ready()) {
    REACHED("index.flushed_amid_build");
    if (PLANTED_BUG("flush_ignores_index_being_built")) kept.back().last_key.clear();
  }
  EntryMaker maker(std::move(tools), job, std::move(indexes), std::move(kept),
                   EntryMaker::Before::kRowOfBase);
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const auto& generation : sealed) cursors.push_back(generation->NewCursor(Space::kRows));
  TurnMeter turn;
  for (const auto rows = NewMergingCursor(std::move(cursors)); !rows->done(); rows->Next()) {
    maker.Add(rows->row());
    if (maker.due() || turn.Spend(0)) CO_RETURN_IF_ERROR(co_await maker.Advance());
  }
  co_return co_await Write(maker, job, cut);
}

// Adds the newest rows of the index's next keys, and notes how far it came.
Task<Status> AddNext(CheckpointPtr checkpoint, const IndexDefinition& index,
                     IndexProgress& progress, EntryMaker& maker) {
  const Storage& storage = checkpoint->storage();
  const Course course({.lower = Bound{progress.last_key, false}, .prefix = index.prefix});
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const Run& run : checkpoint->manifest().tree.row_runs) {
    cursors.push_back(
        NewRunCursor(storage, run.tables, course.start(), {.stop_key = course.stop_key()}));
  }
  const std::unique_ptr<RowCursor> rows = NewMergingCursor(std::move(cursors));
  const Instant until = Now() + kLongestStep;
  bool slow = false;
  uint64_t bytes = 0;
  for (size_t keys = 0;; ++keys, rows->NextKey()) {
    if (rows->waiting()) {
      CO_RETURN_IF_ERROR(co_await rows->Load());
      slow = Now() > until;
    }
    if (rows->done() || course.EndsBefore(rows->row().key)) break;
    const bool full = slow || bytes >= storage.tuning.step_bytes || keys == kMostStepKeys;
    if (full && keys >= kLeastStepKeys) co_return kOk;
    progress.last_key = rows->row().key;
    bytes += IndexingBytes(rows->row());
    built_rows.Add();
    maker.Add(rows->row());
    if (!maker.due()) continue;
    CO_RETURN_IF_ERROR(co_await maker.Advance());
    slow = Now() > until;
  }
  progress = {.id = index.id, .ready_ts = checkpoint->cut_ts()};
  co_return kOk;
}

}  // namespace

Task<Result<TreeEdit>> FlushWithEntries(IndexTools tools, Job job, Generations sealed, Cut cut) {
  std::vector<IndexProgress> kept = job.base->manifest().tree.indexes;
  std::erase_if(kept, [&](const IndexProgress& some) {
    return FindIndex(cut.state.indexes, some.id) == nullptr;
  });
  // The entries are written beside the rows, on another executor.
  auto writing = kept.empty() ? Future<Result<RunsEdit>>::Ready(RunsEdit{})
                              : RunOn(tools.Worker(0),
                                      std::bind_front(FlushEntries, tools, job, sealed, cut, kept));
  Result<TreeEdit> edit = co_await Flush(std::move(job), std::move(sealed), std::move(cut));
  // Even after a failure, since the job's ticket closes when it ends.
  Result<RunsEdit> entries = co_await writing;
  CO_RETURN_IF_ERROR(edit);
  CO_ASSIGN_OR_RETURN(edit->runs[Space::kEntries], std::move(entries));
  edit->indexes = std::move(kept);
  co_return edit;
}

const IndexDefinition* IndexToBuild(const Checkpoint& checkpoint) {
  const Manifest& manifest = checkpoint.manifest();
  for (const IndexDefinition& index : manifest.cut.state.indexes) {
    const IndexProgress* progress = FindIndex(manifest.tree.indexes, index.id);
    if (progress == nullptr || !progress->ready()) return &index;
  }
  return nullptr;
}

Task<Result<TreeEdit>> BuildIndexStep(IndexTools tools, Job job) {
  const Manifest& base = job.base->manifest();
  const IndexDefinition& index = *IndexToBuild(*job.base);
  std::vector<IndexProgress> all = base.tree.indexes;
  if (FindIndex(all, index.id) == nullptr) all.push_back({index.id});
  IndexProgress& progress = *std::ranges::find(all, index.id, &IndexProgress::id);

  CheckpointPtr rows = tools.views->Load()->checkpoint;
  EntryMaker maker(std::move(tools), job, {index}, {{.ready_ts = base.cut.time.ts}},
                   EntryMaker::Before::kNothing);
  CO_RETURN_IF_ERROR(co_await AddNext(std::move(rows), index, progress, maker));
  TreeEdit edit{.indexes = std::move(all)};
  CO_ASSIGN_OR_RETURN(edit.runs[Space::kEntries], co_await Write(maker, job, base.cut));
  co_return edit;
}

}  // namespace varve
