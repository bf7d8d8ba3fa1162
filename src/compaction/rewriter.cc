#include "compaction/rewriter.h"

#include "base/async.h"

namespace varve {
namespace {

// A turn is about a millisecond of work. A row costs as much as this many bytes, beside its own.
constexpr size_t kTurnBytes = 512 * kKiB;
constexpr size_t kRowCostBytes = 128;
// Tables are built this much faster than the budget, so that the store seldom waits for one.
constexpr double kBuildingLead = 1.25;

}  // namespace

Task<Result<std::vector<TableInfo>>> Rewriter::Write(Rewrite rewrite) {
  std::span<const OwnedRange> ranges;
  if (rewrite.space == Space::kRows) ranges = job_.base->manifest().ranges;
  RunWriter writer(uploader_, rewrite.space, job_.compressors, rewrite.kept, ranges);
  size_t turn_bytes = 0;
  for (RowCursor& cursor = *rewrite.rows;; cursor.Next()) {
    if (cursor.waiting()) {
      CO_RETURN_IF_ERROR(co_await cursor.Load());
      // A purge may drop all that it reads, and so store nothing for minutes.
      if (!job_.retry) uploader_.storage().NoteProgress();
    }
    if (cursor.done()) break;
    const RowView& row = cursor.row();
    CO_RETURN_IF_ERROR(Pass(row, rewrite, writer));
    turn_bytes += kRowCostBytes + row.key.size() + row.payload.size();
    if (turn_bytes >= kTurnBytes || mover_.full()) {
      turn_bytes = 0;
      CO_RETURN_IF_ERROR(co_await EndTurn(writer));
    }
  }
  CO_RETURN_IF_ERROR(co_await mover_.Release(writer));
  Result<std::vector<TableInfo>> tables = co_await writer.Finish();
  sample_keys_.merge(writer.sample_keys());
  co_return tables;
}

void Rewriter::Absorb(const WrittenPart& written) {
  for (const TableInfo& table : written.tables) absorbed_bytes_ += table.size;
  for (const BlobEdit& edit : written.blobs) ledger_.Absorb(edit);
  for (const auto& [hash, key] : written.sample_keys) sample_keys_.emplace(hash, key);
}

Status Rewriter::Pass(const RowView& row, Rewrite& rewrite, RunWriter& writer) {
  if (rewrite.on_read) RETURN_IF_ERROR(rewrite.on_read(row));
  if (rewrite.filter.Keeps(row) && !(rewrite.omits && rewrite.omits(row))) {
    if (rewrite.space == Space::kRows) return mover_.Add(row, writer);
    writer.Add(row);
  } else if (IsPointer(row.kind)) {
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.body()));
    ledger_.Remove(pointer);
  }
  return kOk;
}

Future<Done> Rewriter::Rest(uint64_t built_bytes) {
  if (!job_.bytes_per_second) return Yield();
  const Instant now = Now();
  const Instant turn = pace_.Reserve(now, built_bytes, kBuildingLead * *job_.bytes_per_second);
  return turn > now ? SleepUntil(turn) : Yield();
}

Task<Status> Rewriter::EndTurn(RunWriter& writer) {
  co_await Rest(writer.TakeBuiltBytes());
  if (job_.cancelled && *job_.cancelled) {
    co_return Error{ErrorCode::kUnavailable, "the job was cancelled"};
  }
  if (mover_.full()) CO_RETURN_IF_ERROR(co_await mover_.Release(writer));
  co_return co_await writer.Advance();
}

Task<Result<std::vector<BlobEdit>>> Rewriter::Finish(Counter& written_bytes) {
  CO_RETURN_IF_ERROR(co_await uploader_.Finish());
  written_bytes.Add(uploader_.table_bytes() + absorbed_bytes_);
  co_return ledger_.Edits();
}

}  // namespace varve
