#include "layers/index/candidates.h"

#include <algorithm>

#include "base/hooks.h"
#include "layers/index/ingest_entries.h"
#include "layers/index/terms.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

// With more than this many times `skip_rows` uncovered, all of a generation's keys are tried.
constexpr size_t kUncoveredFactor = 8;

KeyRange Behind(const std::string& head, KeyRange range) {
  if (range.lower) range.lower->key.insert(0, head);
  if (range.upper) range.upper->key.insert(0, head);
  range.prefix.insert(0, head);
  return range;
}

}  // namespace

std::optional<IndexedTerm> ChooseIndex(const View& view, Timestamp ts, const RangeQuery& query) {
  std::optional<IndexedTerm> best;
  size_t most_fields = 0;
  for (const IndexDefinition& index : view.state->indexes) {
    const IndexProgress* progress = FindIndex(view.checkpoint->manifest().tree.indexes, index.id);
    if (progress == nullptr || !progress->ready()) continue;
    if (ts < progress->ready_ts && !PLANTED_BUG("index_used_before_ready")) continue;
    if (index.fields.size() <= most_fields || !LiesWithin(query.range, index.prefix)) continue;
    if (const std::optional<Term> term = TermOf(*query.filter, index)) {
      best = {index.id, *term};
      most_fields = index.fields.size();
    }
  }
  return best;
}

Candidates::Candidates(const View& view, Timestamp ts, const RangeQuery& query, IndexedTerm wanted,
                       ReadBudget::Reservation* reservation)
    : ts_(ts), reverse_(query.reverse) {
  const size_t most_uncovered = kUncoveredFactor * view.checkpoint->storage().tuning.skip_rows;
  const Course course(query.range);
  std::vector<const Generation*> with_entries;
  std::vector<RowView> uncovered;
  for (const auto& generation : view.generations) {
    if (generation->after_ts() >= ts) break;
    const IngestEntries* entries = generation->entries();
    INVARIANT(entries != nullptr && FindIndex(entries->indexes(), wanted.index) != nullptr,
              "an index is older than the generations of a View in which it is ready");
    const CommitOrder& rows = generation->commit_order();
    const size_t covered = entries->covered();
    const size_t count = rows.CountUpTo(ts);
    if (count > covered + most_uncovered) {
      AddRows(*generation, query.range);
      continue;
    }
    with_entries.push_back(generation.get());
    for (size_t place = covered; place < count; ++place) {
      REACHED("index.uncovered_row_tried");
      const RowView row = rows[place];
      if (course.Holds(row.key)) uncovered.push_back({row.key, row.ts, RowKind::kInline});
    }
  }
  if (!PLANTED_BUG("index_skips_newest_rows")) uncovered_.Add(Space::kRows, uncovered);
  AddRows(uncovered_, query.range);
  for (const Term term : {wanted.term, kUnreadTerm}) {
    AddEntries(view, query.range, EntryKey(wanted.index, term), with_entries, reservation);
  }
  Settle();
}

void Candidates::AddEntries(const View& view, const KeyRange& range, const std::string& head,
                            const std::vector<const Generation*>& generations,
                            ReadBudget::Reservation* reservation) {
  const Storage& storage = view.checkpoint->storage();
  Source& source = sources_.emplace_back(Course(Behind(head, range), reverse_), head.size());
  const CursorStart start = source.course.start();
  std::vector<std::unique_ptr<RowCursor>> cursors;
  cursors.reserve(generations.size());
  for (const Generation* generation : generations) {
    cursors.push_back(generation->entries()->NewCursor(start));
  }
  for (const Run& run : view.checkpoint->manifest().tree.entry_runs) {
    cursors.push_back(NewRunCursor(storage, run.tables, start,
                                   {.lane = Lane::kClient,
                                    .read_ahead_bytes = storage.tuning.block_bytes,
                                    .keys_only = true,
                                    .at = ts_,
                                    .stop_key = source.course.stop_key(),
                                    .reservation = reservation}));
  }
  source.cursor = NewMergingCursor(std::move(cursors), reverse_);
}

void Candidates::AddRows(const Generation& generation, const KeyRange& range) {
  Source& source = sources_.emplace_back(Course(range, reverse_));
  source.cursor = generation.NewCursor(Space::kRows, source.course.start());
}

bool Candidates::waiting() const {
  return std::ranges::any_of(sources_, [](const Source& some) { return some.cursor->waiting(); });
}

Task<Status> Candidates::Load() {
  for (Source& source : sources_) {
    if (source.cursor->waiting()) CO_RETURN_IF_ERROR(co_await source.cursor->Load());
  }
  Settle();
  co_return kOk;
}

bool Candidates::may_match() const { return StoredAt(nearest_->cursor->row(), ts_); }

void Candidates::Next() {
  RowCursor& cursor = *nearest_->cursor;
  cursor.row().ts > ts_ ? cursor.SkipTo(ts_) : cursor.NextKey();
  Settle();
}

void Candidates::Settle() {
  if (waiting()) return;
  std::erase_if(sources_, [](const Source& source) {
    return source.cursor->done() || source.course.EndsBefore(source.cursor->row().key);
  });
  const auto nearest = reverse_ ? std::ranges::max_element(sources_, {}, &Source::key)
                                : std::ranges::min_element(sources_, {}, &Source::key);
  nearest_ = nearest == sources_.end() ? nullptr : &*nearest;
}

}  // namespace varve
