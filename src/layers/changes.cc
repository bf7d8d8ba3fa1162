// Snapshot::Changes. It first finds which keys changed when, in ingest or in a list of the tables'
// changes, and then looks up the values like any read of the past.
#include "layers/changes.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "layers/change_lists.h"
#include "layers/course.h"
#include "layers/searches.h"
#include "layers/snapshot.h"
#include "table/blob_format.h"
#include "table/merging_cursor.h"
#include "table/read_ahead.h"
#include "table/run_cursor.h"
#include "table/value_stream.h"

namespace varve {
namespace {

// One read does no more than this, so that it neither times out nor holds its View for long.
constexpr size_t kMostChanges = 2'048;
constexpr Duration kLongestRead = 1s;

constexpr size_t kChangesSideBySide = 64;
constexpr size_t kBlocksAhead = 64;
// A node's lists take as much memory as this many full pages, and a page as many of their buckets.
constexpr size_t kPagesInLists = 32;
constexpr size_t kBucketsInPage = 256;

Counter listed_rows("feed_table_rows", "Rows of tables that were examined to find changes");

// Whether the change after these would begin another commit.
bool EndsCommit(const std::vector<KeyChange>& changes, size_t count) {
  return count == changes.size() || changes[count].version != changes[count - 1].version ||
         PLANTED_BUG("page_splits_commit");
}

// In the page, the value of a write is empty.
Task<ChangePage> FindInIngest(const View& view, const Course& course, Timestamp since,
                              size_t limit) {
  const size_t most_steps = view.checkpoint->storage().tuning.page_steps;
  ChangePage page{.ts = since};
  size_t steps = 0;
  TurnMeter turn;
  for (const auto& generation : view.generations) {
    const CommitOrder& rows = generation->commit_order();
    const size_t end = rows.CountUpTo(view.applied_ts());
    for (size_t next = rows.CountUpTo(since); next < end; ++next, ++steps) {
      const RowView row = rows[next];
      if (row.ts > page.ts && (page.changes.size() >= limit || steps >= most_steps)) co_return page;
      page.ts = row.ts;
      if (course.Holds(row.key)) {
        page.changes.push_back({row.ts, std::string(row.key)});
        if (row.kind != RowKind::kDelete) page.changes.back().value.emplace();
      }
      if (turn.Spend(row.key.size())) co_await Yield();
    }
  }
  page.ts = view.applied_ts();
  page.end = ChangePage::End::kPresent;
  co_return page;
}

// A cursor over the tables that may have rows of the period.
std::unique_ptr<RowCursor> NewCursor(const Checkpoint& checkpoint, const CursorStart& start,
                                     const Period& period, const TableReadOptions& options) {
  const auto is_outside = [&](const TableInfo& table) {
    return !period.Meets(table.oldest_ts, table.newest_ts);
  };
  std::vector<std::unique_ptr<RowCursor>> cursors;
  for (const Run& run : checkpoint.manifest().tree.row_runs) {
    std::span<const TableInfo> tables = run.tables;
    while (!tables.empty() && is_outside(tables.front())) tables = tables.subspan(1);
    while (!tables.empty() && is_outside(tables.back())) tables = tables.first(tables.size() - 1);
    if (!tables.empty())
      cursors.push_back(NewRunCursor(checkpoint.storage(), tables, start, options));
  }
  return NewMergingCursor(std::move(cursors));
}

// Takes a list's pass some way further. True if it is over.
Task<Result<bool>> Advance(ChangeLists::Pass& pass, const Checkpoint& checkpoint,
                           const Course& course, ReadBudget::Reservation* room, auto may_fetch) {
  const Storage& storage = checkpoint.storage();
  const Instant began = Now();
  CursorStart start = course.start();
  if (const auto& resumed = pass.start()) {
    REACHED("changes.pass_resumed");
    start = {resumed->key, resumed->ts};
  }
  std::unique_ptr<ReadAhead> ahead = ReadAhead::After(storage, start.key, /*reverse=*/false);
  const std::unique_ptr<RowCursor> cursor =
      NewCursor(checkpoint, start, {pass.after(), pass.until()},
                {.lane = Lane::kClient,
                 .read_ahead_bytes = kBlocksAhead * storage.tuning.block_bytes,
                 .keys_only = true,
                 .at = pass.until(),
                 .stop_key = course.stop_key(),
                 .reservation = room,
                 .scan = ahead.get()});
  TurnMeter turn;
  for (size_t steps = 0;; ++steps) {
    bool slow = false;
    if (cursor->waiting()) {
      CO_RETURN_IF_ERROR(may_fetch());
      CO_RETURN_IF_ERROR(co_await cursor->Load());
      slow = Elapsed(began, Now()) > kLongestRead;
    }
    if (cursor->done() || course.EndsBefore(cursor->row().key)) {
      listed_rows.Add(steps);
      pass.Save(std::nullopt);
      co_return true;
    }
    const RowView& row = cursor->row();
    // Its key's share of a block has been checked, whether or not its payload was.
    if (turn.Spend(row.key.size() + ReadBudget::kRowBytes)) {
      pass.Save({{std::string(row.key), row.ts}});
      co_await Yield();
      slow = Elapsed(began, Now()) > kLongestRead;
    }
    if (steps > 0 && (slow || steps >= storage.tuning.page_steps)) {
      listed_rows.Add(steps);
      pass.Save({{std::string(row.key), row.ts}});
      ReadAhead::HandOn(storage, std::string(row.key), std::move(ahead));
      co_return false;
    }
    if (const Period period{pass.after(), pass.until()}; period.Meets(row.ts, row.ts)) {
      pass.Add(row);
      cursor->Next();
    } else {
      cursor->SkipOutside(period);
    }
  }
}

// In the page, the value of a write is empty.
Task<Result<ChangePage>> FindInTables(const View& view, const KeyRange& range, const Course& course,
                                      Timestamp since, size_t limit, ReadBudget::Reservation* room,
                                      auto may_fetch) {
  const Checkpoint& checkpoint = *view.checkpoint;
  const size_t page_bytes = checkpoint.storage().tuning.page_bytes;
  const auto find = [&] {
    return view.change_lists->Find(range, since, limit, {view.horizon(), checkpoint.cut_ts()},
                                   {page_bytes * kPagesInLists, page_bytes / kBucketsInPage});
  };
  ChangeLists::Found found = find();
  if (found.pass) {
    const size_t charged = room != nullptr ? room->used() : 0;
    CO_ASSIGN_OR_RETURN(const bool over,
                        co_await Advance(*found.pass, checkpoint, course, room, may_fetch));
    if (room != nullptr) room->Refund(room->used() - charged);
    found.pass.reset();
    if (over) found.page = find().page;
    if (!found.page) co_return ChangePage{.ts = since, .end = ChangePage::End::kListing};
  }
  co_return std::move(found.page)
      .value_or(ChangePage{.ts = since, .end = ChangePage::End::kAwaited});
}

Error LostVersion(const KeyChange& change) {
  return MakeError(ErrorCode::kCorrupt, "version {} of key {} was listed, and is not in the tables",
                   change.version, Quoted(change.key));
}

Error TooLarge(Timestamp version) {
  return MakeError(ErrorCode::kInvalid,
                   "the commit at {} and the values before it come to over {} MiB; leave out "
                   "WITHOLD, or ask for fewer keys",
                   version, kMaxReadBytes / kMiB);
}

}  // namespace

// Gives a page's changes their values, and ends it early if those are large or slow to come.
class Snapshot::ChangeValues {
 public:
  ChangeValues(const Snapshot& snapshot, const ChangeQuery& query, ChangePage& page)
      : snapshot_(snapshot), query_(query), page_(page), changes_(page.changes) {}

  Task<Status> Fill() {
    const Storage& storage = snapshot_.view().checkpoint->storage();
    const uint64_t most_bytes = std::min<uint64_t>(query_.most_bytes, storage.tuning.page_bytes);
    const Instant began = Now();
    bool slow = false;
    TurnMeter turn;
    for (size_t done = 0; done < changes_.size();) {
      if (done % kChangesSideBySide == 0) {
        CO_RETURN_IF_ERROR(co_await SearchFrom(done));
        slow = Elapsed(began, Now()) > kLongestRead;
      }
      const uint64_t bytes_before = page_.bytes;
      CO_RETURN_IF_ERROR(Take(changes_[done++]));
      if ((slow || page_.bytes >= most_bytes) && done < changes_.size() &&
          EndsCommit(changes_, done)) {
        REACHED("changes.page_ended_early");
        changes_.resize(done);
        page_.ts = changes_.back().version;
        page_.end = ChangePage::End::kEarly;
      }
      // A lookup in a table costs about as much as copying a block.
      if (turn.Spend(page_.bytes - bytes_before + 1 * kKiB)) co_await Yield();
    }
    ValueStream stream;
    CO_ASSIGN_OR_RETURN(std::vector<Bytes> large, co_await stream.Read(storage, pointers_, {}));
    for (size_t i = 0; i < large.size(); ++i) *places_[i] = std::move(large[i]);
    co_return kOk;
  }

 private:
  bool NeedsRow(const KeyChange& change) const {
    return change.value && (!query_.keys_only || query_.with_expiries);
  }

  Task<Status> SearchFrom(size_t first) {
    searches_.clear();
    taken_ = 0;
    for (const KeyChange& change :
         std::span(changes_).subspan(first) | std::views::take(kChangesSideBySide)) {
      const View& view = snapshot_.view();
      if (NeedsRow(change)) searches_.emplace_back(view, Space::kRows, change.key, change.version);
      if (query_.with_old)
        searches_.emplace_back(view, Space::kRows, change.key, change.version - 1us);
    }
    AdvanceAll(searches_);
    const size_t loads = searches_.size() - std::ranges::count_if(searches_, &Search::over);
    if (loads == 0) co_return kOk;
    CO_RETURN_IF_ERROR(snapshot_.MayFetch());
    // The blocks count toward the read's time, since a commit of any size must fit into that.
    const size_t bytes = loads * ReadBudget::kLookupBytes;
    const size_t more = bytes - std::min(bytes, charged_for_loads_);
    charged_for_loads_ += more;
    CO_RETURN_IF_ERROR(snapshot_.ChargeFor(bytes, /*copies=*/0, more));
    co_await FinishAll(searches_);
    co_return kOk;
  }

  Status Take(KeyChange& change) {
    RETURN_IF_ERROR(Count(change.key.size(), ReadBudget::kRowBytes));
    if (NeedsRow(change)) {
      ASSIGN_OR_RETURN(std::optional<Version> row, std::move(searches_[taken_++].outcome()));
      if (!row || row->ts != change.version) return LostVersion(change);
      if (query_.with_expiries) change.expires_ts = row->view().expires_ts();
      RETURN_IF_ERROR(TakeValue(*std::move(row), change.version, change.value.emplace()));
    }
    if (!query_.with_old) return kOk;
    ASSIGN_OR_RETURN(std::optional<Version> row, std::move(searches_[taken_++].outcome()));
    // A row that has expired still counts, since the feed has shown no delete of it.
    if (!row || row->kind == RowKind::kDelete) return kOk;
    if (query_.with_expiries) change.old_expires_ts = row->view().expires_ts();
    return TakeValue(*std::move(row), change.version, change.old.emplace());
  }

  // A large value is left for the end, when all are fetched side by side.
  Status TakeValue(Version row, Timestamp commit, Bytes& place) {
    if (query_.keys_only) return kOk;
    if (!IsPointer(row.kind)) {
      const size_t start = row.view().body_offset();
      const size_t size = row.payload.size() - start;
      place = std::move(row.payload).Slice(start, size);
      return Count(size);
    }
    ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(row.view().body()));
    if (page_.bytes + pointer.value_size > kMaxReadBytes) return TooLarge(commit);
    RETURN_IF_ERROR(snapshot_.MayFetch(pointer));
    pointers_.push_back(pointer);
    places_.push_back(&place);
    return Count(pointer.value_size);
  }

  Status Count(uint64_t bytes, size_t overhead = 0) {
    page_.bytes += bytes;
    return snapshot_.ChargeFor(bytes, ReadBudget::kCopies, overhead);
  }

  const Snapshot& snapshot_;
  const ChangeQuery& query_;
  ChangePage& page_;
  std::vector<KeyChange>& changes_;
  std::vector<Search> searches_;
  size_t taken_ = 0;  // Of those.
  size_t charged_for_loads_ = 0;
  std::vector<BlobPointer> pointers_;
  std::vector<Bytes*> places_;  // Of their values.
};

Task<Result<ChangePage>> Snapshot::Changes(const ChangeQuery& query) const {
  const Course course(query.range);
  const size_t limit = std::min(query.limit, kMostChanges);
  ChangePage page;
  if (ts_ >= view_->checkpoint->cut_ts() || PLANTED_BUG("feed_reads_only_ingest")) {
    page = co_await FindInIngest(*view_, course, ts_, limit);
    const auto order = [](const KeyChange& change) { return std::tie(change.version, change.key); };
    if (!std::ranges::is_sorted(page.changes, {}, order))
      std::ranges::sort(page.changes, {}, order);
  } else {
    const auto may_fetch = [this] { return MayFetch(); };
    CO_ASSIGN_OR_RETURN(page, co_await FindInTables(*view_, query.range, course, ts_, limit,
                                                    reservation_, may_fetch));
  }
  ChangeValues values(*this, query, page);
  CO_RETURN_IF_ERROR(co_await values.Fill());
  co_return page;
}

}  // namespace varve
