#include "compaction/jobs.h"
#include "compaction/rewriter.h"
#include "table/merging_cursor.h"

namespace varve {
namespace {

Counter written_bytes("flush_written_bytes", "Bytes of tables that flushes wrote");

using Generations = std::vector<std::shared_ptr<const Generation>>;

std::unique_ptr<RowCursor> Merged(const Generations& sealed, Space space) {
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const auto& generation : sealed) cursors.push_back(generation->NewCursor(space));
  return NewMergingCursor(std::move(cursors));
}

Rewrite RowsOf(std::unique_ptr<RowCursor> cursor, Space space, const Tree& base, const Cut& cut) {
  return {space, std::move(cursor), RowFilter(space, cut.state, !base.runs(space).empty())};
}

absl::flat_hash_set<uint64_t> HashesOfLiveSamples(const Job& job) {
  absl::flat_hash_set<uint64_t> hashes;
  for (const std::string& key : job.coming_sample_keys) hashes.insert(SampleHash(key));
  ForEachSample(job.base->manifest().tree.row_runs,
                [&](const TableInfo& /*table*/, const RowSample& sample) {
                  if (sample.dead_ts == Timestamp{}) hashes.insert(sample.key_hash);
                });
  return hashes;
}

// With no tuning given, tables grow with what has been written.
Task<Result<TreeEdit>> WriteRuns(Job job, std::optional<StorageTuning> tuning,
                                 std::unique_ptr<RowCursor> new_rows,
                                 std::unique_ptr<RowCursor> new_tokens, Cut cut) {
  const Tree& base = job.base->manifest().tree;
  const absl::flat_hash_set<uint64_t> sampled = HashesOfLiveSamples(job);
  // A draining blob's ticket closed before the base's cut, so no row here points to one.
  Rewriter rewriter(job, tuning.value_or(job.base->storage().tuning), {});
  if (!tuning) rewriter.uploader().ScaleTablesFrom(Extent::Of(base));
  TreeEdit edit;

  Rewrite rows = RowsOf(std::move(new_rows), Space::kRows, base, cut);
  rows.on_read = [&](const RowView& row) -> Status {
    const uint64_t hash = SampleHash(row.key);
    if (sampled.contains(hash)) edit.overwritten[hash] = row.ts;  // The oldest comes last.
    if (row.kind == RowKind::kPointer) {
      ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.payload));
      rewriter.ledger().Add(pointer);
    }
    return kOk;
  };
  CO_ASSIGN_OR_RETURN(edit.rows.added.tables, co_await rewriter.Write(std::move(rows)));
  CO_ASSIGN_OR_RETURN(
      edit.tokens.added.tables,
      co_await rewriter.Write(RowsOf(std::move(new_tokens), Space::kTokens, base, cut)));
  CO_ASSIGN_OR_RETURN(edit.blobs, co_await rewriter.Finish(written_bytes));
  co_return edit;
}

}  // namespace

Task<Result<TreeEdit>> Flush(Job job, Generations sealed, Cut cut) {
  Extent extent = Extent::Of(job.base->manifest().tree);
  for (const auto& generation : sealed) extent.Add(*generation, job.base->storage().tuning);
  const StorageTuning tuning = Scaled(job.base->storage().tuning, extent, job.room);
  co_return co_await WriteRuns(std::move(job), tuning, Merged(sealed, Space::kRows),
                               Merged(sealed, Space::kTokens), std::move(cut));
}

Task<Result<TreeEdit>> FlushRows(Job job, std::unique_ptr<RowCursor> new_rows,
                                 std::unique_ptr<RowCursor> new_tokens, Cut cut) {
  return WriteRuns(std::move(job), std::nullopt, std::move(new_rows), std::move(new_tokens),
                   std::move(cut));
}

}  // namespace varve
