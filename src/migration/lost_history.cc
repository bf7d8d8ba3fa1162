#include "migration/lost_history.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/limits.h"
#include "catalog/roots.h"
#include "log/batch.h"
#include "table/run_cursor.h"

namespace varve::format2 {
namespace {

// A restore gives all its tables its backup's timestamp as their ticket.
Timestamp OldestTicket(const Tree& tree, Timestamp after = {}) {
  Timestamp oldest = Timestamp::Max();
  for (const varve::Run& run : tree.row_runs) {
    for (const varve::TableInfo& table : run.tables) {
      if (table.id.ticket > after) oldest = std::min(oldest, table.id.ticket);
    }
  }
  return oldest;
}

// A timestamp by which the cluster had begun, found with no reads.
Timestamp BegunBy(const varve::Manifest& manifest, const varve::ClusterState& state) {
  Timestamp begun = OldestTicket(manifest.tree, OldestTicket(manifest.tree));
  if (manifest.ref.id.value != 0) begun = std::min(begun, manifest.cut.time.ts);
  for (const varve::Pin& pin : state.pins) {
    // Its id says when it was made. A pin of the present is of a timestamp that a leader gave.
    const Timestamp made{pin.id};
    if (made >= pin.ts && made <= pin.ts + kClockTolerance) begun = std::min(begun, pin.ts);
  }
  return state.reigns.empty() ? begun : std::min(begun, state.reigns.front().after_ts);
}

// The timestamp of the oldest row above the horizon, or `before` if that is sooner.
Task<Result<Timestamp>> FindNextWrite(const Checkpoint& checkpoint, Timestamp horizon,
                                      Timestamp before) {
  Timestamp next = before;
  const auto note = [&](Timestamp ts) {
    if (ts > horizon) next = std::min(next, ts);
  };
  for (const varve::Run& run : checkpoint.manifest().tree.row_runs) {
    for (const varve::TableInfo& table : run.tables) {
      note(table.oldest_ts);
      if (table.oldest_ts > horizon || table.newest_ts <= horizon) continue;
      const auto cursor = NewRunCursor(checkpoint.storage(), {&table, 1}, {}, {.keys_only = true});
      for (;; cursor->Next()) {
        Status loaded = kOk;
        if (cursor->waiting()) loaded = co_await cursor->Load();
        if (loaded.Is(ErrorCode::kUnavailable)) co_return loaded.error();
        // A lost or damaged table shows no more, and must not keep the node from starting.
        if (!loaded.ok() || cursor->done()) break;
        note(cursor->row().ts);
      }
    }
  }
  co_return next;
}

}  // namespace

Task<Status> MarkLostHistory(const Checkpoint& checkpoint, std::span<varve::Record> log) {
  const varve::Manifest& manifest = checkpoint.manifest();
  varve::ClusterState state = manifest.cut.state;
  Timestamp begun = Timestamp::Max();
  varve::Record* last = nullptr;
  varve::Batch batch;
  for (varve::Record& record : log) {
    const auto* part = std::get_if<BatchPart>(&record.body);
    if (part == nullptr || !part->last) continue;
    last = &record;
    CO_ASSIGN_OR_RETURN(batch, Decode<varve::Batch>(part->bytes));
    if (batch.state) state = *batch.state;
    const std::vector<RowView> rows = RowsOf(batch, Space::kRows);
    begun = std::min(begun, rows.empty() ? batch.closed.ts : rows.front().ts);
  }
  // Only 0.2.0 noted its leaders and its restores. An unsound state is refused when it is applied.
  if (last == nullptr || !IsSound(state) || state.restored_on != Timestamp{} ||
      std::ssize(state.reigns) == last->position.epoch.number) {
    co_return kOk;
  }
  begun = std::min(begun, BegunBy(manifest, state));
  if (begun <= state.horizon) co_return kOk;
  // It remembers only its latest leaders, but its roots have an owner if 0.2.0 made it.
  const Storage& storage = checkpoint.storage();
  CO_ASSIGN_OR_RETURN(const RootOwner owner,
                      co_await LoadRootOwner(*storage.store, storage.cluster));
  if (owner) co_return kOk;

  // The first checkpoint shows whether `init` made it.
  const bool is_first = manifest.ref.id.value == 0;
  if (is_first && manifest.cut.state.lost_history == varve::TimeSpan{}) co_return kOk;
  CO_ASSIGN_OR_RETURN(const Timestamp next,
                      co_await FindNextWrite(checkpoint, state.horizon, begun));
  const Timestamp backup = is_first ? manifest.cut.state.horizon : OldestTicket(manifest.tree);
  state.lost_history = {state.horizon + (state.horizon == backup ? 1us : 0us), next};
  spdlog::info(
      "a release before 0.2.0 may have restored this cluster, so timestamps from {} to {}, which "
      "hold no write, are refused",
      state.lost_history.from, state.lost_history.until - 1us);
  batch.state = std::move(state);
  std::get<BatchPart>(last->body).bytes = Encode(batch);
  co_return kOk;
}

}  // namespace varve::format2
