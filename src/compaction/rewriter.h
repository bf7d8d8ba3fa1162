#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/counter.h"
#include "compaction/jobs.h"
#include "compaction/row_filter.h"
#include "compaction/value_mover.h"
#include "flow/rate_limit.h"
#include "table/row_cursor.h"

namespace varve {

// One stream of rows to write as tables.
struct Rewrite {
  Space space = Space::kRows;
  std::unique_ptr<RowCursor> rows;
  RowFilter filter;
  // As for RunWriter.
  std::span<const TableInfo> kept;
  // If set, is shown each row that is read, and may fail the job.
  std::function<Status(const RowView&)> on_read;
  // If set, picks rows to drop beside those that the filter drops.
  std::function<bool(const RowView&)> omits;
};

// What a flush and a compaction share: streaming rows into new tables in bounded memory, and
// counting the pointers that are dropped or moved on the way.
class Rewriter {
 public:
  // `blobs` says which are draining.
  Rewriter(Job job, const StorageTuning& tuning, const std::vector<BlobInfo>& blobs)
      : job_(std::move(job)),
        draining_(blobs),
        uploader_(job_.base->storage(), tuning, job_.ticket, job_.upload_lane, job_.room),
        mover_(uploader_, ledger_, blobs, job_.unreadable_value) {}

  // Fails with kUnavailable once the job is cancelled.
  Task<Result<std::vector<TableInfo>>> Write(Rewrite rewrite);

  // Counts what another rewriter has written for the same job.
  void Absorb(const WrittenPart& written);

  const Job& job() const { return job_; }
  const std::vector<BlobInfo>& draining() const { return draining_; }
  const StorageTuning& tuning() const { return uploader_.storage().tuning; }
  Uploader& uploader() { return uploader_; }
  BlobLedger& ledger() { return ledger_; }
  const SampleKeys& sample_keys() const { return sample_keys_; }

  // Waits until all that was written is durable, and counts the tables' bytes.
  Task<Result<std::vector<BlobEdit>>> Finish(Counter& written_bytes);

 private:
  Status Pass(const RowView& row, Rewrite& rewrite, RunWriter& writer);
  Task<Status> EndTurn(RunWriter& writer);
  // Spreads the building of tables over the time that writing them takes. A core that works flat
  // out slows its neighbours for long enough that reads queue there.
  Future<Done> Rest(uint64_t built_bytes);

  Job job_;
  std::vector<BlobInfo> draining_;
  uint64_t absorbed_bytes_ = 0;
  Uploader uploader_;
  BlobLedger ledger_;
  ValueMover mover_;
  SampleKeys sample_keys_;
  RateLimit pace_{/*slack=*/30ms};  // It makes up for a get that it had to wait for.
};

}  // namespace varve
