#include "admin/clone/tree_at.h"

#include "admin/overlap.h"
#include "admin/timers.h"
#include "base/async.h"
#include "base/hooks.h"
#include "compaction/rewriter.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

// Leaves out the rows later than `at`. If there is a `ledger`, it loses their pointers.
class CursorUpTo final : public RowCursor {
 public:
  CursorUpTo(std::unique_ptr<RowCursor> rows, Timestamp at, BlobLedger* ledger)
      : rows_(std::move(rows)), at_(at), ledger_(ledger) {
    Settle();
  }

  Task<Status> Load() override {
    for (; waiting(); Settle()) {
      CO_RETURN_IF_ERROR(damage_);
      CO_RETURN_IF_ERROR(co_await rows_->Load());
    }
    co_return kOk;
  }

  void SkipTo(Timestamp ts) override {
    rows_->SkipTo(ts);
    Settle();
  }

 private:
  void Settle() {
    for (state_ = State::kWaiting; !rows_->waiting() && !rows_->done(); rows_->Next()) {
      row_ = rows_->row();
      if (row_.ts <= at_) {
        state_ = State::kOnRow;
        return;
      }
      damage_ = Forget(row_);
      if (!damage_.ok()) return;
    }
    if (rows_->done()) state_ = State::kDone;
  }

  Status Forget(const RowView& row) {
    if (ledger_ == nullptr || !IsPointer(row.kind)) return kOk;
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.body()));
    ledger_->Remove(pointer);
    return kOk;
  }

  std::unique_ptr<RowCursor> rows_;
  const Timestamp at_;
  BlobLedger* const ledger_;
  Status damage_ = kOk;
};

struct Shortened {
  std::vector<TableInfo> tables;
  std::vector<BlobEdit> blobs;
};

Task<Result<Shortened>> Shorten(Job job, TableInfo table, Timestamp at) {
  const Storage& storage = job.base->storage();
  Rewriter rewriter(job, storage.tuning, {});
  Shortened shortened;
  auto rows = std::make_unique<CursorUpTo>(NewRunCursor(storage, std::span(&table, 1)), at,
                                           &rewriter.ledger());
  CO_ASSIGN_OR_RETURN(shortened.tables, co_await rewriter.Write({Space::kRows, std::move(rows)}));
  static Counter written("clone_written_bytes", "Bytes of tables that a clone wrote anew");
  CO_ASSIGN_OR_RETURN(shortened.blobs, co_await rewriter.Finish(written));
  co_return shortened;
}

struct Cutback {
  const TableInfo* table = nullptr;
  Shortened result;
};

// Takes tables from the front of `left`, which other tasks share. A failure empties it.
Task<Status> ShortenSome(const Job& job, Timestamp at, Executor& worker, std::span<Cutback>& left) {
  while (!left.empty()) {
    Cutback& next = std::exchange(left, left.subspan(1)).front();
    auto shortening = RunOn(worker, std::bind_front(Shorten, job, *next.table, at));
    Result<Shortened> result = co_await shortening;
    if (!result.ok()) left = {};
    CO_ASSIGN_OR_RETURN(next.result, std::move(result));
  }
  co_return kOk;
}

bool MustBeRead(const TableInfo& table, Timestamp at) {
  return table.newest_ts > at && (table.oldest_ts <= at || table.blob_bytes > 0) &&
         !(table.oldest_ts <= at && PLANTED_BUG("clone_keeps_later_rows"));
}

Task<Result<TreeEdit>> DropLaterRows(Job job, Timestamp at, std::span<Executor*> workers) {
  const std::vector<Run>& runs = job.base->manifest().tree.row_runs;
  std::vector<Cutback> cutbacks;
  for (const Run& run : runs) {
    for (const TableInfo& table : run.tables) {
      if (MustBeRead(table, at)) cutbacks.push_back({&table});
    }
  }
  std::span<Cutback> left = cutbacks;
  TaskScope scope;
  std::vector<Future<Status>> working;
  for (Executor* worker : workers) {
    working.push_back(Start(scope, ShortenSome(job, at, *worker, left)));
  }
  CO_RETURN_IF_ERROR(co_await AwaitAll(std::move(working)));

  TreeEdit edit;
  RunsEdit& rows = edit.runs[Space::kRows];
  rows.replaced = runs.size();
  BlobLedger ledger;
  for (auto cutback = cutbacks.begin(); const Run& run : runs) {
    std::vector<TableInfo> tables;
    for (const TableInfo& table : run.tables) {
      if (MustBeRead(table, at)) {
        std::ranges::move(cutback->result.tables, std::back_inserter(tables));
        for (const BlobEdit& blob : (cutback++)->result.blobs) ledger.Absorb(blob);
      } else if (table.oldest_ts <= at) {
        tables.push_back(table);
      }
    }
    if (!tables.empty()) rows.replacements.push_back({std::move(tables)});
  }
  edit.blobs = ledger.Edits();
  co_return edit;
}

// Only the rows and timers, less the source's plans and what it has learnt since `at`.
Tree StartingTree(const CloneSource& source) {
  const Tree& all = source.manifest.tree;
  Tree tree{.row_runs = all.row_runs, .blobs = all.blobs.WithNoneDraining()};
  // Timers describe the state at the cut, and no earlier one.
  if (source.at >= source.manifest.cut.time.ts) tree.timer_runs = all.timer_runs;
  for (Run& run : tree.row_runs) {
    run.merging = false;
    for (TableInfo& table : run.tables) table.due = false;
  }
  ForEachSample(tree.row_runs, [&](const TableInfo& /*table*/, RowSample& sample) {
    if (sample.dead_ts > source.at) sample.dead_ts = {};
  });
  return tree;
}

}  // namespace

Task<Result<Tree>> TreeAt(const CloneSource& source, Storage storage, Timestamp ticket,
                          std::vector<Executor*> workers) {
  Manifest manifest{.cut = {.time = {source.at}, .state = {.horizon = source.at}},
                    .closed_job_ticket = ticket,
                    .tree = StartingTree(source)};
  const auto next_job = [&] {
    return Job{.base = std::make_shared<const Checkpoint>(storage, manifest), .ticket = ticket};
  };
  if (source.at < source.manifest.cut.time.ts) {
    CO_ASSIGN_OR_RETURN(const TreeEdit edit,
                        co_await DropLaterRows(next_job(), source.at, workers));
    ApplyEdit(edit, manifest.tree);
    CO_ASSIGN_OR_RETURN(const auto timed, co_await WithTimers(next_job().base, source.at));
    co_return timed->manifest().tree;
  }
  for (const Space space : {Space::kRows, Space::kTimers}) {
    Job job = next_job();
    job.compressors = workers;
    auto rows = std::make_unique<CursorUpTo>(source.logged->NewCursor(space), source.at, nullptr);
    CO_ASSIGN_OR_RETURN(const TreeEdit edit,
                        co_await FlushRows(job, space, std::move(rows), manifest.cut));
    ApplyEdit(edit, manifest.tree);
  }
  co_return manifest.tree;
}

}  // namespace varve
