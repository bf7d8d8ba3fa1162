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

// A row that only the other tables hide gets a timer too, which does no harm (E3).
Manifest TablesThatExpire(const Tree& tree) {
  Manifest expiring;
  for (Run run : tree.row_runs) {
    std::erase_if(run.tables,
                  [](const TableInfo& table) { return table.latest_deadline == Timestamp{}; });
    if (!run.tables.empty()) expiring.tree.row_runs.push_back(std::move(run));
  }
  return expiring;
}

}  // namespace

// Each chunk becomes a run of a tree that has no rows, so that compaction merges only timers.
Task<Result<std::shared_ptr<const Checkpoint>>> WithTimers(std::shared_ptr<const Checkpoint> rows,
                                                           Timestamp ts, size_t chunk_bytes) {
  const Checkpoint expiring(rows->storage(), TablesThatExpire(rows->manifest().tree));
  Manifest timed = rows->manifest();
  timed.tree = {};
  for (const auto cursor = NewStoredCursor(expiring, ts, /*keys_only=*/true); !cursor->done();) {
    CO_ASSIGN_OR_RETURN(RowBatch timers, co_await NextTimers(*cursor, chunk_bytes));
    TreeWriter writer(rows->storage(), timed, Space::kTimers);
    CO_RETURN_IF_ERROR(co_await writer.Add(std::move(timers)));
    CO_ASSIGN_OR_RETURN(const auto written, co_await writer.Finish(/*compacts=*/cursor->done()));
    timed = written->manifest();
  }
  Manifest both = rows->manifest();
  both.tree.timer_runs = std::move(timed.tree.timer_runs);
  co_return std::make_shared<const Checkpoint>(rows->storage(), std::move(both));
}

}  // namespace varve
