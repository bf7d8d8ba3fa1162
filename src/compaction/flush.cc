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
                                 BySpace<std::unique_ptr<RowCursor>> added, Cut cut) {
  const Tree& base = job.base->manifest().tree;
  const absl::flat_hash_set<uint64_t> sampled = HashesOfLiveSamples(job);
  // A draining blob's ticket closed before the base's cut, so no row here points to one.
  Rewriter rewriter(job, tuning.value_or(job.base->storage().tuning), {});
  if (!tuning) rewriter.uploader().ScaleTablesFrom(Extent::Of(base));
  TreeEdit edit;

  const auto note_row = [&](const RowView& row) -> Status {
    const uint64_t hash = SampleHash(row.key);
    if (sampled.contains(hash)) edit.overwritten[hash] = row.ts;  // The oldest comes last.
    if (IsPointer(row.kind) || rewriter.tuning().IsLarge(row.body().size())) {
      edit.keys_of_large_values.Add(row.key);
    }
    if (IsPointer(row.kind)) {
      ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.body()));
      rewriter.ledger().Add(pointer);
    }
    return kOk;
  };
  for (const Space space : kSpaces) {
    if (!added[space]) continue;
    Rewrite rewrite{space, std::move(added[space]),
                    RowFilter(space, cut.state, !base.runs(space).empty())};
    if (space == Space::kRows) rewrite.on_read = note_row;
    CO_ASSIGN_OR_RETURN(edit.runs[space].added.tables, co_await rewriter.Write(std::move(rewrite)));
  }
  CO_ASSIGN_OR_RETURN(edit.blobs, co_await rewriter.Finish(written_bytes));
  co_return edit;
}

}  // namespace

Task<Result<TreeEdit>> Flush(Job job, Generations sealed, Cut cut) {
  Extent extent = Extent::Of(job.base->manifest().tree);
  for (const auto& generation : sealed) extent.Add(*generation, job.base->storage().tuning);
  const StorageTuning tuning = Scaled(job.base->storage().tuning, extent, job.room);
  BySpace<std::unique_ptr<RowCursor>> added;
  for (const Space space : kLoggedSpaces) added[space] = Merged(sealed, space);
  co_return co_await WriteRuns(std::move(job), tuning, std::move(added), std::move(cut));
}

Task<Result<TreeEdit>> FlushRows(Job job, Space space, std::unique_ptr<RowCursor> rows, Cut cut) {
  BySpace<std::unique_ptr<RowCursor>> added;
  added[space] = std::move(rows);
  return WriteRuns(std::move(job), std::nullopt, std::move(added), std::move(cut));
}

}  // namespace varve
