#include "compaction/erase_mentions.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/async.h"
#include "base/turn_meter.h"
#include "compaction/erase.h"
#include "compaction/rewriter.h"
#include "compaction/run_plan.h"
#include "layers/searches.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

Counter written_bytes("purge_mentions_written_bytes",
                      "Bytes of timers and of indexes' entries that steps of PURGE wrote");

// A step ends early once it holds this much in memory.
constexpr size_t kMostHeldBytes = 16 * kMiB;
constexpr size_t kBytesBesideAKey = 96;
constexpr size_t kSearchesInFlight = 64;

// Keys of timers or entries, each with the timestamp up to which its rows are to go.
using Mentions = std::map<std::string, Timestamp, std::less<>>;

std::string_view EntryRowKey(std::string_view key) {
  return key.substr(std::min(kEntryHeadBytes, key.size()));
}

bool IsAmong(const RowView& row, const Mentions& mentions) {
  const auto found = mentions.find(row.key);
  return found != mentions.end() && row.ts <= found->second;
}

// Sorted, and each ends no sooner than the one before it.
std::vector<KeySpan> Ordered(std::vector<KeySpan> spans) {
  std::ranges::sort(spans, {}, &KeySpan::first);
  for (size_t i = 1; i < spans.size(); ++i) {
    const std::optional<std::string>& end = spans[i - 1].end;
    if (!end || spans[i].EndsBefore(*end)) spans[i].end = end;
  }
  return spans;
}

bool Covers(const std::vector<KeySpan>& ordered, std::string_view key) {
  const auto later = std::ranges::upper_bound(ordered, key, {}, &KeySpan::first);
  return later != ordered.begin() && !std::prev(later)->EndsBefore(key);
}

// All the timers of these rows, or their entries that had ended at the horizon. If it stops short
// of the slice's end, it sets `left` to go on from there.
Task<Result<Mentions>> Find(const Checkpoint& base, std::span<const Run> runs, Space space,
                            const std::vector<KeySpan>& rows, const Slice& slice,
                            std::optional<KeySpan>& left) {
  const Timestamp horizon = base.manifest().cut.state.horizon;
  const bool are_timers = space == Space::kTimers;
  std::deque<std::vector<TableInfo>> tables;
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const Run& run : runs) {
    std::ranges::copy_if(run.tables, std::back_inserter(tables.emplace_back()),
                         [&](const TableInfo& table) {
                           return are_timers || (table.deletes > 0 && table.oldest_ts <= horizon);
                         });
    cursors.push_back(NewRunCursor(base.storage(), tables.back(), {slice.first_key},
                                   {.stop_key = slice.last_key}));
  }
  Mentions found;
  size_t bytes = 0;
  TurnMeter turn;
  for (const auto cursor = NewMergingCursor(std::move(cursors));; cursor->Next()) {
    if (cursor->waiting()) CO_RETURN_IF_ERROR(co_await cursor->Load());
    if (cursor->done() || cursor->row().key > slice.last_key) co_return found;
    const RowView& row = cursor->row();
    if (bytes >= kMostHeldBytes) {
      left = KeySpan{KeyAfter(found.rbegin()->first)};
      co_return found;
    }
    const bool may_go = are_timers || (row.kind == RowKind::kDelete && row.ts <= horizon);
    if (may_go && Covers(rows, are_timers ? TimerRowKey(row.key) : EntryRowKey(row.key))) {
      found.emplace(row.key, row.ts);  // A key's newest row comes first.
      bytes += row.key.size() + kBytesBesideAKey;
    }
    if (turn.Spend(0)) co_await Yield();
  }
}

// A write that does not read its key leaves the old timer set, so only the row can tell. A later
// write that gives the row the same expiry again sets a timer of its own.
Task<Status> SpareNeededTimers(CheckpointPtr base, Mentions& timers) {
  std::vector<std::string> keys;
  keys.reserve(timers.size());
  for (const auto& [key, ts] : timers) keys.emplace_back(TimerRowKey(key));
  std::ranges::sort(keys);
  const View view{.checkpoint = std::move(base)};
  for (std::span<const std::string> rest = keys; !rest.empty(); co_await Yield()) {
    std::vector<Search> searches;
    searches.reserve(kSearchesInFlight);
    for (; !rest.empty() && searches.size() < kSearchesInFlight; rest = rest.subspan(1)) {
      searches.emplace_back(view, Space::kRows, rest.front(), Timestamp::Max());
    }
    AdvanceAll(searches);
    co_await FinishAll(searches);
    for (Search& search : searches) {
      CO_ASSIGN_OR_RETURN(const std::optional<Version> newest, std::move(search.outcome()));
      if (newest) timers.erase(TimerKey(newest->view().expires_ts(), search.key()));
    }
    view.checkpoint->storage().NoteProgress();
  }
  co_return kOk;
}

Task<Result<bool>> HasAny(const Storage& storage, const TableInfo& table,
                          const Mentions& mentions) {
  const auto first = mentions.lower_bound(table.first_key);
  const auto end = mentions.upper_bound(table.last_key);
  if (first == end) co_return false;
  const std::string& last_key = std::prev(end)->first;
  TurnMeter turn;
  for (const auto cursor = NewRunCursor(storage, {&table, 1}, {first->first},
                                        {.read_ahead_bytes = 0, .stop_key = last_key});
       ; cursor->Next()) {
    if (cursor->waiting()) CO_RETURN_IF_ERROR(co_await cursor->Load());
    if (cursor->done() || cursor->row().key > last_key) co_return false;
    if (IsAmong(cursor->row(), mentions)) co_return true;
    if (turn.Spend(0)) co_await Yield();
  }
}

// The table, or what takes its place.
Task<Result<std::vector<TableInfo>>> Without(const Mentions& mentions, const TableInfo& table,
                                             Space space, Rewriter& rewriter) {
  const Storage& storage = rewriter.job().base->storage();
  CO_ASSIGN_OR_RETURN(const bool has_any, co_await HasAny(storage, table, mentions));
  if (!has_any) co_return std::vector<TableInfo>(1, table);
  Rewrite rewrite{space, NewRunCursor(storage, {&table, 1})};
  rewrite.omits = [&mentions](const RowView& row) { return IsAmong(row, mentions); };
  co_return co_await rewriter.Write(std::move(rewrite));
}

}  // namespace

Task<Result<TreeEdit>> EraseMentions(Job job, Space space, std::vector<KeySpan> rows,
                                     std::optional<KeySpan>& left) {
  const Manifest& base = job.base->manifest();
  const StorageTuning tuning =
      Scaled(job.base->storage().tuning, Extent::Of(base.tree), job.room, job.most_bytes);
  std::vector<Run> runs = base.tree.runs(space);
  // Nothing ends the entries of an index that has been dropped.
  for (Run& run : runs) {
    std::erase_if(run.tables,
                  [&](const TableInfo& table) { return HasExpired(table, space, base.cut.state); });
  }
  Mentions mentions;
  if (const std::optional<Slice> slice = TakeSlice(runs, tuning.step_bytes, left)) {
    rows = Ordered(std::move(rows));
    CO_ASSIGN_OR_RETURN(mentions, co_await Find(*job.base, runs, space, rows, *slice, left));
  }
  if (space == Space::kTimers) CO_RETURN_IF_ERROR(co_await SpareNeededTimers(job.base, mentions));

  Rewriter rewriter(job, tuning, {});
  for (Run& run : runs) {
    const std::vector<TableInfo> tables = std::exchange(run.tables, {});
    for (const TableInfo& table : tables) {
      CO_ASSIGN_OR_RETURN(const auto kept, co_await Without(mentions, table, space, rewriter));
      std::ranges::copy(kept, std::back_inserter(run.tables));
    }
  }
  CO_RETURN_IF_ERROR(co_await rewriter.Finish(written_bytes));
  RemoveEmptyRuns(runs);
  TreeEdit edit;
  edit.runs[space] = {.replaced = base.tree.runs(space).size(), .replacements = std::move(runs)};
  co_return edit;
}

}  // namespace varve
