#include "admin/timers.h"

#include <algorithm>

#include "admin/offline_tree.h"
#include "admin/tree_writer.h"
#include "layers/timer.h"

namespace varve {
namespace {

Task<Result<RowBatch>> NextTimers(RowCursor& rows, size_t most_bytes) {
  RowBatch timers;
  for (size_t bytes = 0; bytes < most_bytes; rows.NextKey()) {
    if (rows.waiting()) CO_RETURN_IF_ERROR(co_await rows.Load());
    if (rows.done()) break;
    const RowView& row = rows.row();
    if (row.expires_ts() == Timestamp{}) continue;
    const std::string_view key = timers.Copy(TimerKey(row.expires_ts(), row.key));
    timers.rows.push_back({key, row.ts, RowKind::kInline});
    bytes += sizeof(RowView) + key.size();
  }
  std::ranges::sort(timers.rows, {}, &RowView::key);
  co_return timers;
}

}  // namespace

// Each chunk becomes a run. No row's table is touched until the last has been read, since
// compaction might move it.
Task<Result<std::shared_ptr<const Checkpoint>>> WithTimers(std::shared_ptr<const Checkpoint> rows,
                                                           Timestamp ts, size_t chunk_bytes) {
  std::shared_ptr<const Checkpoint> timed = rows;
  for (const auto cursor = NewStoredCursor(*rows, ts, /*keys_only=*/true); !cursor->done();) {
    CO_ASSIGN_OR_RETURN(RowBatch timers, co_await NextTimers(*cursor, chunk_bytes));
    TreeWriter writer(timed->storage(), timed->manifest(), Space::kTimers);
    CO_RETURN_IF_ERROR(co_await writer.Add(std::move(timers)));
    CO_ASSIGN_OR_RETURN(timed, co_await writer.Finish(/*compacts=*/cursor->done()));
  }
  co_return timed;
}

}  // namespace varve
