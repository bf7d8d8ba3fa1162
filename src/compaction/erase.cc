#include "compaction/erase.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/async.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "compaction/blob_plan.h"
#include "compaction/merge_step.h"
#include "compaction/new_samples.h"
#include "compaction/run_plan.h"
#include "table/blob_format.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

Counter written_bytes("purge_written_bytes", "Bytes of tables that steps of PURGE wrote");

// A pass rewrites every table of pointers, and frees little before it ends.
constexpr uint64_t kStepsInAPass = 16;
constexpr size_t kFirstReadBytes = 16 * kKiB;

std::unique_ptr<RowCursor> KeysOf(const Storage& storage, const Run& run, const KeySpan& keys) {
  return NewRunCursor(
      storage, run.tables, {keys.first},
      {.read_ahead_bytes = kFirstReadBytes, .keys_only = true, .stop_key = keys.end});
}

std::optional<Slice> FirstSlice(std::span<const Run> runs, const KeySpan& keys,
                                uint64_t step_bytes) {
  std::vector<const TableInfo*> tables;
  for (const Run& run : runs) {
    for (const TableInfo& table : run.tables) {
      if (table.last_key >= keys.first && !keys.EndsBefore(table.first_key)) {
        tables.push_back(&table);
      }
    }
  }
  if (tables.empty() || keys.EndsBefore(keys.first)) return std::nullopt;
  std::ranges::sort(tables, {}, &TableInfo::last_key);
  Slice slice{keys.first};
  for (uint64_t bytes = 0; const TableInfo* table : tables) {
    slice.last_key = table->last_key;
    bytes += table->size;
    if (bytes >= step_bytes) break;
  }
  // One key too many does no harm.
  if (keys.end) slice.last_key = std::min(slice.last_key, *keys.end);
  return slice;
}

// The places of the runs that have a row in the slice. A table that only spans it need not be
// rewritten, and for a few keys that is true of most.
Task<Result<std::vector<size_t>>> RunsWithRows(const Checkpoint& base, const Slice& slice) {
  const std::vector<Run>& runs = base.manifest().tree.row_runs;
  const KeySpan keys{slice.first_key, KeyAfter(slice.last_key)};
  std::vector<size_t> places;
  for (size_t place = 0; place < runs.size(); ++place) {
    const std::unique_ptr<RowCursor> rows = KeysOf(base.storage(), runs[place], keys);
    if (rows->waiting()) CO_RETURN_IF_ERROR(co_await rows->Load());
    if (!rows->done() && !keys.EndsBefore(rows->row().key)) places.push_back(place);
  }
  co_return places;
}

// A change of expiry can give a key's next version the same pointer. That value then counts twice
// among its blob's live bytes, which can hide a dead one.
Task<Result<std::set<ObjectId>>> BlobsWithSharedValues(const Checkpoint& checkpoint) {
  std::deque<std::vector<TableInfo>> pointing;
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const Run& run : checkpoint.manifest().tree.row_runs) {
    std::ranges::copy_if(run.tables, std::back_inserter(pointing.emplace_back()),
                         [](const TableInfo& table) { return table.blob_bytes > 0; });
    cursors.push_back(NewRunCursor(checkpoint.storage(), pointing.back()));
  }
  std::set<ObjectId> blobs;
  BlobPointer newer;
  TurnMeter turn;
  for (const auto rows = NewMergingCursor(std::move(cursors));; rows->Next()) {
    if (rows->waiting()) CO_RETURN_IF_ERROR(co_await rows->Load());
    if (rows->done()) co_return blobs;
    if (IsPointer(rows->row().kind)) {
      CO_ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(rows->row().body()));
      if (pointer.blob == newer.blob && pointer.offset == newer.offset) blobs.insert(pointer.blob);
      newer = pointer;
    }
    if (turn.Spend(0)) co_await Yield();
  }
}

}  // namespace

Task<Result<std::optional<Timestamp>>> FindLaterDeath(CheckpointPtr checkpoint, KeySpan keys,
                                                      Timestamp until) {
  const Timestamp horizon = checkpoint->manifest().cut.state.horizon;
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const Run& run : checkpoint->manifest().tree.row_runs) {
    cursors.push_back(KeysOf(checkpoint->storage(), run, keys));
  }
  std::string newer_key;
  Timestamp newer_ts;
  TurnMeter turn;
  for (const auto rows = NewMergingCursor(std::move(cursors));; rows->Next()) {
    if (rows->waiting()) CO_RETURN_IF_ERROR(co_await rows->Load());
    if (rows->done() || keys.EndsBefore(rows->row().key)) co_return std::nullopt;
    const RowView& row = rows->row();
    if (row.key == newer_key && row.kind != RowKind::kDelete && horizon < newer_ts &&
        newer_ts <= until) {
      co_return newer_ts;
    }
    newer_key = row.key;
    newer_ts = row.ts;
    if (turn.Spend(0)) co_await Yield();
  }
}

std::optional<Slice> TakeSlice(std::span<const Run> runs, uint64_t step_bytes,
                               std::optional<KeySpan>& left) {
  if (!left) return std::nullopt;
  std::optional<Slice> slice = FirstSlice(runs, *left, step_bytes);
  if (slice) left->first = KeyAfter(slice->last_key);
  if (!slice || !FirstSlice(runs, *left, 0)) left.reset();
  return slice;
}

Task<Result<TreeEdit>> EraseSome(Job job, std::optional<KeySpan>& left) {
  const Checkpoint& base = *job.base;
  const Tree& tree = base.manifest().tree;
  const StorageTuning tuning =
      Scaled(base.storage().tuning, Extent::Of(tree), job.room, job.most_bytes);
  const std::optional<Slice> slice = TakeSlice(tree.row_runs, tuning.step_bytes, left);
  TreeEdit edit;
  if (!slice) co_return edit;
  CO_ASSIGN_OR_RETURN(std::vector<size_t> places, co_await RunsWithRows(base, *slice));
  if (places.empty()) co_return edit;

  // Only in the last run can a delete be dropped.
  std::vector<Run> runs = tree.row_runs;
  if (places.back() != runs.size() - 1) places.push_back(runs.size() - 1);
  std::vector<Run> merged;
  merged.reserve(places.size());
  for (const size_t place : places) merged.push_back(runs[place]);
  Rewriter rewriter(job, tuning, tree.blobs.Draining());
  CO_RETURN_IF_ERROR(co_await MergeSlice(base, rewriter, Space::kRows, merged, {}, *slice));
  for (size_t i = 0; i < places.size(); ++i) runs[places[i]] = std::move(merged[i]);
  RemoveEmptyRuns(runs);
  edit.runs[Space::kRows] = {.replaced = tree.row_runs.size(), .replacements = std::move(runs)};
  CO_ASSIGN_OR_RETURN(edit.blobs, co_await rewriter.Finish(written_bytes));
  co_await CheckNewSamples(base.storage(), tree, rewriter.sample_keys(), edit);
  co_return edit;
}

Task<Result<std::vector<ObjectId>>> BlobsWithDeadValues(CheckpointPtr checkpoint, Timestamp horizon,
                                                        Timestamp last_ticket) {
  CO_ASSIGN_OR_RETURN(const std::set<ObjectId> shared, co_await BlobsWithSharedValues(*checkpoint));
  std::vector<ObjectId> blobs;
  for (const BlobInfo& blob : checkpoint->manifest().tree.blobs) {
    // A client's values are written after their blob's ticket. Compaction's may be of any age.
    const bool may_be_old = blob.id.ticket <= (blob.repacked ? last_ticket : horizon);
    if (may_be_old && (DeadBytes(blob) > 0 || shared.contains(blob.id))) blobs.push_back(blob.id);
  }
  co_return blobs;
}

Task<Result<TreeEdit>> BeginDraining(Job job, std::vector<ObjectId> blobs) {
  Tree tree = job.base->manifest().tree;
  const StorageTuning& tuning = job.base->storage().tuning;
  const uint64_t most = job.room == Room::kAmple
                            ? kStepsInAPass * tuning.step_bytes
                            : std::min(job.most_bytes / 2, DrainBytes(Extent::Of(tree), tuning));
  TreeEdit edit;
  for (uint64_t moved = 0; const ObjectId id : blobs) {
    const BlobInfo* blob = tree.blobs.Find(id);
    if (blob == nullptr) continue;
    moved += blob->live_bytes;
    if (moved > most && !edit.start_draining.empty()) break;
    edit.start_draining.push_back(id);
  }
  StartDraining(edit.start_draining, tuning, tree);
  edit.runs[Space::kRows] = {.replaced = tree.row_runs.size(), .replacements = tree.row_runs};
  co_return edit;
}

}  // namespace varve
