// Snapshot::Range and Snapshot::History.
#include <algorithm>

#include "base/async.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "layers/course.h"
#include "layers/filter/filtered_rows.h"
#include "layers/gap_walk.h"
#include "layers/index/candidates.h"
#include "layers/row_collector.h"
#include "layers/snapshot.h"
#include "table/blob_format.h"
#include "table/merging_cursor.h"
#include "table/read_ahead.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

constexpr uint64_t kMaxHistoryBytes = 4 * kMaxValueBytes;
constexpr size_t kMostExpectedRows = 16'384;

bool SkipsValues(const RangeQuery& query) { return query.keys_only && !query.filter; }

uint64_t Sum(const Run& run, uint64_t TableInfo::* field) {
  uint64_t sum = 0;
  for (const TableInfo& table : run.tables) sum += table.*field;
  return sum;
}

// What a cursor over a View holds, apart from what it reads ahead.
size_t CursorBytes(const View& view) {
  return view.checkpoint->manifest().tree.row_runs.size() * ReadBudget::kLookupBytes;
}

// A cursor over all of a View's layers that expects to give about `rows` keys.
std::unique_ptr<RowCursor> NewViewCursor(const View& view, const CursorStart& start, size_t rows,
                                         TableReadOptions options) {
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const auto& generation : view.generations) {
    if (generation->after_ts() >= options.at) break;
    cursors.push_back(generation->NewCursor(Space::kRows, start));
  }

  // The largest run has about one row for each key. A page takes the same share of every run, and
  // reading a little more than that makes one read enough.
  const std::vector<Run>& runs = view.checkpoint->manifest().tree.row_runs;
  uint64_t keys = 1;
  for (const Run& run : runs) keys = std::max(keys, Sum(run, &TableInfo::rows));
  const double share = std::min(1.0, 1.1 * static_cast<double>(rows) / static_cast<double>(keys));
  options.lane = Lane::kClient;
  for (const Run& run : runs) {
    const auto run_bytes = static_cast<double>(std::min(Sum(run, &TableInfo::size), kGiB * kMiB));
    options.read_ahead_bytes =
        static_cast<size_t>(share * run_bytes) + view.checkpoint->storage().tuning.block_bytes;
    cursors.push_back(NewRunCursor(view.checkpoint->storage(), run.tables, start, options));
  }
  return NewMergingCursor(std::move(cursors), start.reverse);
}

// The large values of the rows from the cursor on, up to `most_bytes`. It looks no further than
// it can in one turn and without a read.
std::vector<BlobPointer> UpcomingValues(RowCursor& cursor, const Course& course, Timestamp ts,
                                        uint64_t most_bytes) {
  std::vector<BlobPointer> pointers;
  for (TurnMeter turn; most_bytes > 0 && !cursor.waiting() && !cursor.done();) {
    const RowView& row = cursor.row();
    if (course.EndsBefore(row.key) || turn.Spend(row.payload.size())) break;
    if (PresentAt(row, ts) && IsPointer(row.kind)) {
      const Result<BlobPointer> pointer = DecodeBlobPointer(row.body());
      if (!pointer.ok() || pointer->value_size > most_bytes) break;
      most_bytes -= pointers.emplace_back(*pointer).value_size;
    }
    row.ts > ts ? cursor.SkipTo(ts) : cursor.NextKey();
  }
  return pointers;
}

// Gives `take` each row that the cursor shows to be present, until the range ends, or until the
// page is full and its `next` is set. It asks `may_fetch` before each read.
Task<Status> Walk(RowCursor& cursor, const Course& course, const RangeQuery& query,
                  const StorageTuning& tuning, GapWalk& gaps, Page& page, auto is_full, auto take,
                  auto may_fetch) {
  const bool skips_values = SkipsValues(query);
  std::string last_key;
  const Instant began = Now();
  bool slow = false;
  TurnMeter turn;
  for (size_t steps = 0;; ++steps) {
    if (cursor.waiting()) {
      CO_RETURN_IF_ERROR(may_fetch());
      CO_RETURN_IF_ERROR(co_await cursor.Load());
      slow = Now() - began > kLongestPage;
    }
    if (cursor.done() || course.EndsBefore(cursor.row().key)) {
      gaps.EndAtEdge(course.edge());
      co_return kOk;
    }
    const RowView& row = cursor.row();

    const bool full = is_full() || steps >= tuning.page_steps || slow;
    // A page ends only between keys, and after at least one, so `next` always advances.
    if (full && steps > 0 && row.key != last_key) {
      if (page.rows.empty()) REACHED("scan.empty_page");
      page.next = std::move(last_key);
      gaps.EndBefore(row.key);
      co_return kOk;
    }
    last_key = row.key;
    if (turn.Spend(skips_values ? 0 : row.payload.size())) {
      co_await Yield();
      slow = Now() - began > kLongestPage;
    }

    if (const Period period = gaps.PeriodAt(row.key); !period.Meets(row.ts, row.ts)) {
      gaps.Pass(row);
      cursor.SkipOutside(period);
      continue;
    }
    if (IsScanned(row, query, page.ts)) {
      CO_RETURN_IF_ERROR(take(row));
    } else {
      gaps.Pass(row);
    }
    cursor.NextKey();
  }
}

// A history shows an expiry at its own time, and never the delete that later clears the row away.
// `row` comes next in one that is read at `ts`.
void AddExpiry(const RowView& row, Timestamp ts, std::vector<HistoryEntry>& history) {
  const Timestamp until = history.empty() ? ts : history.back().version - 1us;
  if (IsExpiredAt(row.expires_ts(), until)) history.emplace_back(row.expires_ts());
}

// For a planted bug: whether the page resumes from a key that has since been deleted.
Task<bool> ResumesFromLostKey(ViewPtr view, CursorStart start) {
  if (!start.key || start.ts != Timestamp{}) co_return false;
  const Snapshot newest = *Snapshot::At(view, view->applied_ts());
  const Result<Entry> entry = co_await newest.Get(*start.key, {.size = 0});
  co_return entry.ok() && !entry->present();
}

}  // namespace

// A page waits for all of its room before it begins, and so loses no work by waiting.
Status Snapshot::ChargeForPage(size_t bytes, size_t rows, std::unique_ptr<ReadAhead>& ahead) const {
  if (!ahead->resumed() || reservation_ == nullptr) return Charge(bytes);
  Status room = reservation_->Expect(std::max(bytes, ahead->ExpectedCharge(rows)));
  if (room.ok()) return Charge(bytes);
  ReadAhead::PutBack(view_->checkpoint->storage(), std::move(ahead));
  return room;
}

Status Snapshot::Collect(const RowView& row, const RangeQuery& query, RowCollector& rows) const {
  if (IsPointer(row.kind) && !query.keys_only) {
    ASSIGN_OR_RETURN(const BlobPointer large, DecodeBlobPointer(row.body()));
    RETURN_IF_ERROR(MayFetch(large));
    RETURN_IF_ERROR(
        ChargeFor(row.key.size() + large.value_size, ReadBudget::kCopies, ReadBudget::kRowBytes));
    rows.Add(row, large);
    return kOk;
  }
  const size_t bytes = row.key.size() + (query.keys_only ? 0 : row.payload.size());
  // With a format, the reply is no second copy.
  const size_t copies = query.format != nullptr ? 1 : ReadBudget::kCopies;
  RETURN_IF_ERROR(ChargeFor(bytes, copies, ReadBudget::kRowBytes));
  rows.Add(row);
  return kOk;
}

Status Snapshot::Collect(const RowView& row, FilteredRows& rows) const {
  if (IsPointer(row.kind)) {
    ASSIGN_OR_RETURN(const BlobPointer large, DecodeBlobPointer(row.body()));
    RETURN_IF_ERROR(MayFetch(large));
    RETURN_IF_ERROR(ChargeFor(row.key.size() + large.value_size, FilteredRows::kCopiesOfLargeValue,
                              ReadBudget::kRowBytes));
    rows.Add(row, large);
  } else if (const std::optional<std::string_view> shown = rows.Examine(row)) {
    const size_t bytes = row.key.size() + shown->size();
    RETURN_IF_ERROR(ChargeFor(bytes, ReadBudget::kCopies, ReadBudget::kRowBytes));
    rows.Add(row, *shown);
  }
  return kOk;
}

Task<Result<Page>> Snapshot::Range(const RangeQuery& query) const {
  if (const auto indexed = query.filter ? ChooseIndex(*view_, ts_, query) : std::nullopt) {
    co_return co_await RangeByIndex(query, *indexed);
  }
  const Storage& storage = view_->checkpoint->storage();
  const Instant began = Now();
  const Course course(query.range, query.reverse);
  const size_t expected_rows = std::min(query.limit, kMostExpectedRows);
  std::unique_ptr<ReadAhead> ahead = ReadAhead::After(storage, course.start().key, query.reverse);
  CO_RETURN_IF_ERROR(
      ChargeForPage(CursorBytes(*view_) + expected_rows * sizeof(PageRow), query.limit, ahead));
  const std::unique_ptr<RowCursor> cursor = NewViewCursor(*view_, course.start(), query.limit,
                                                          {.keys_only = SkipsValues(query),
                                                           .at = ts_,
                                                           .stop_key = course.stop_key(),
                                                           .reservation = reservation_,
                                                           .scan = ahead.get()});
  bool drop_a_row =
      PLANTED_BUG("cursor_needs_its_key") && co_await ResumesFromLostKey(view_, course.start());

  Page page{.ts = ts_};
  page.rows.reserve(expected_rows);
  RowCollector rows(page, query);
  const auto filtered = query.filter ? std::make_unique<FilteredRows>(page, query, rows) : nullptr;
  GapWalk gaps(*view_, ts_, query.reverse, /*skips=*/!query.with_expired);
  // Each kind of page has its own loop, so that a plain one pays nothing for filters.
  const auto walk = [&](auto is_full, auto collect) {
    const auto take = [&, collect](const RowView& row) -> Status {
      if (std::exchange(drop_a_row, false)) return kOk;
      gaps.EndBefore(row.key);
      return collect(row);
    };
    return Walk(*cursor, course, query, storage.tuning, gaps, page, is_full, take,
                [this] { return MayFetch(); });
  };
  Task<Status> walking = filtered
                             ? walk([&] { return filtered->IsFull(storage.tuning); },
                                    [&](const RowView& row) { return Collect(row, *filtered); })
                             : walk(
                                   [&, limit = query.limit, most = storage.tuning.page_bytes] {
                                     return page.rows.size() >= limit || rows.bytes() >= most;
                                   },
                                   [&](const RowView& row) { return Collect(row, query, rows); });
  const Status room = co_await walking;
  if (!room.ok()) {
    // To start again would throw away the rows, and all that was read ahead.
    const bool worth_keeping =
        !page.rows.empty() && (ahead->resumed() || rows.bytes() >= storage.tuning.page_bytes / 4);
    if (!room.Is(ErrorCode::kOverloaded) || !worth_keeping) co_return room.error();
    page.next = page.rows.back().key;
    if (filtered) filtered->DropWaitingRows();
  }
  if (reservation_ != nullptr) {
    ahead->NotePage(page.rows.size(), std::min(reservation_->used(), reservation_->held()));
  }
  const bool reads_ahead =
      (filtered ? filtered->has_large_values() : rows.has_large_values()) && refusal_ == nullptr;
  const std::vector<BlobPointer> upcoming =
      UpcomingValues(*cursor, course, ts_, reads_ahead ? ahead->values().lead_bytes() : 0);
  const Instant ask_until = began + kLongestPage;
  CO_ASSIGN_OR_RETURN(
      const bool whole,
      co_await (filtered ? filtered->Finish(storage, ahead->values(), upcoming, ask_until)
                         : rows.Finish(storage, ahead->values(), upcoming, ask_until)));
  if (!whole) ahead->DropBytes();  // They lie beyond the next page's start.
  if (page.next) ReadAhead::HandOn(storage, *page.next, std::move(ahead));
  co_return page;
}

Task<Result<std::vector<HistoryEntry>>> Snapshot::History(std::string_view key,
                                                          size_t limit) const {
  CO_RETURN_IF_ERROR(Charge(CursorBytes(*view_)));
  const std::unique_ptr<RowCursor> cursor =
      NewViewCursor(*view_, {.key = key, .ts = ts_}, 0,
                    {.at = ts_, .stop_key = std::string(key), .reservation = reservation_});

  std::vector<HistoryEntry> history;
  std::vector<BlobPointer> pointers;
  std::vector<size_t> pointer_entries;
  const uint64_t earlier_bytes = transfer_bytes_;
  for (TurnMeter turn; history.size() < limit; cursor->Next()) {
    if (cursor->waiting()) {
      CO_RETURN_IF_ERROR(MayFetch());
      CO_RETURN_IF_ERROR(co_await cursor->Load());
    }
    if (cursor->done() || cursor->row().key != key) break;
    const RowView& row = cursor->row();
    const bool is_last = row.ts <= view_->horizon();
    if (is_last && !PresentAt(row, view_->horizon())) break;
    AddExpiry(row, ts_, history);
    if (row.cleared_expiry() != Timestamp{} || history.size() == limit) continue;

    HistoryEntry& entry = history.emplace_back(row.ts);
    if (IsPointer(row.kind)) {
      CO_ASSIGN_OR_RETURN(pointers.emplace_back(), DecodeBlobPointer(row.body()));
      CO_RETURN_IF_ERROR(MayFetch(pointers.back()));
      pointer_entries.push_back(history.size() - 1);
      transfer_bytes_ += pointers.back().value_size;
    } else if (row.kind != RowKind::kDelete) {
      entry.value = Bytes::Copy(row.body());
      transfer_bytes_ += row.body().size();
    }
    if (transfer_bytes_ - earlier_bytes > kMaxHistoryBytes) {
      co_return MakeError(
          ErrorCode::kInvalid,
          "the history of {} is over {} MiB; ask for at most {} versions with LIMIT", Quoted(key),
          kMaxHistoryBytes / kMiB, history.size() - 1);
    }
    // Its entry is in a vector that grows by doubling.
    CO_RETURN_IF_ERROR(Charge(2 * ReadBudget::kRowBytes));
    if (is_last) break;
    if (turn.Spend(row.payload.size())) co_await Yield();
  }

  ValueStream values;
  CO_ASSIGN_OR_RETURN(auto large, co_await values.Read(view_->checkpoint->storage(), pointers, {}));
  for (size_t i = 0; i < large.size(); ++i) history[pointer_entries[i]].value = std::move(large[i]);
  co_return history;
}

}  // namespace varve
