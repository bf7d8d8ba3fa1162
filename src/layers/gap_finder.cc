#include "layers/gap_finder.h"

#include <ranges>
#include <utility>

#include "base/hooks.h"
#include "layers/snapshot.h"
#include "table/summary.h"

namespace varve {
namespace {

constexpr size_t kMostSamples = 4096;
// Deletes that come in no order leave a gap only with the last of them. So that one is a sample
// too, once none has followed it for this long.
constexpr Duration kQuiet = 20ms;

Task<Result<Page>> ReadPage(ViewPtr view, RangeQuery query) {
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot, Snapshot::At(view, view->applied_ts()));
  co_return co_await snapshot.Range(query);
}

// The last keys of some sections that hold only deleted keys.
Task<std::vector<std::string>> SampleTable(Storage storage, TableInfo table) {
  std::vector<std::string> keys;
  Result<std::vector<Section>> sections = co_await ReadSections(storage, table);
  if (!sections.ok()) co_return keys;
  size_t streak = 0;
  for (Section& section : *sections) {
    streak = section.all_deleted ? streak + 1 : 0;
    // Samples from the middle of each group spare the finder short streaks.
    if (streak % GapFinder::kSampleFactor == GapFinder::kSampleFactor / 2)
      keys.push_back(std::move(section.last_key));
  }
  co_return keys;
}

}  // namespace

GapFinder::GapFinder(const ViewCell& views, Executor& background, const StorageTuning& tuning)
    : views_(views), background_(background), sample_gap_(kSampleFactor * tuning.skip_rows) {
  tasks_.Spawn(Loop());
}

void GapFinder::NoteRows(std::span<const RowView> rows) {
  const RowView* last = nullptr;
  for (const RowView& row : rows) {
    if (row.kind != RowKind::kDelete) continue;
    last = &row;
    if (++deletes_ % sample_gap_ != 0) continue;
    if (samples_.size() >= kMostSamples) samples_.pop_front();
    samples_.push_back({std::string(row.key), row.ts});
    noted_.Notify();
  }
  if (last == nullptr) return;
  last_delete_.key = last->key;
  last_delete_.ts = last->ts;
}

void GapFinder::NoteCheckpoint() {
  tables_.clear();
  const ViewPtr view = views_.Load();
  for (const Run& run : view->checkpoint->manifest().tree.row_runs | std::views::reverse) {
    for (const TableInfo& table : run.tables) {
      if (table.deletes >= sample_gap_) tables_.push_back(table);
    }
  }
  noted_.Notify();
}

Task<> GapFinder::Loop() {
  for (uint64_t settled = 0;;) {
    if (!samples_.empty()) {
      // The newest is likely to lie in the same gap as those before it.
      Sample sample = std::move(samples_.back());
      samples_.pop_back();
      co_await Explore(std::move(sample));
    } else if (!tables_.empty()) {
      co_await SampleNextTable();
    } else if (const uint64_t seen = deletes_; seen / sample_gap_ > settled / sample_gap_) {
      co_await noted_.WaitUntil(Now() + kQuiet);
      if (deletes_ != seen) continue;
      settled = seen;
      samples_.push_back(last_delete_);
    } else {
      co_await noted_.Wait();
    }
  }
}

Task<> GapFinder::SampleNextTable() {
  const Timestamp ts = tables_.back().newest_ts;
  auto sampling = RunOn(
      background_, [storage = views_.Load()->checkpoint->storage(),
                    table = std::move(tables_.back())] { return SampleTable(storage, table); });
  tables_.pop_back();
  std::vector<std::string> keys = co_await sampling;
  for (std::string& key : keys) samples_.push_back({std::move(key), ts});
}

// Each pass goes on to a key that is present, and leaves its node a gap for each page. The first
// finds one end, the second the other, and the third joins the second's pages.
Task<> GapFinder::Explore(Sample sample) {
  const std::optional<Gap> known = views_.Load()->gaps->Find(sample.key, Timestamp::Max(), false);
  if (known && known->until >= sample.ts) co_return;
  REACHED("gaps.explored");
  std::optional<Bound> from = Bound{std::move(sample.key)};
  for (const bool reverse : {true, false, true}) {
    for (bool more = true; more;) {
      RangeQuery query{.reverse = reverse, .limit = 1, .keys_only = true};
      (reverse ? query.range.upper : query.range.lower) = std::exchange(from, std::nullopt);
      auto reading =
          RunOn(background_, [view = views_.Load(), query] { return ReadPage(view, query); });
      const Result<Page> page = co_await reading;
      if (!page.ok()) co_return;
      more = page->rows.empty() && page->next;
      if (more) from = Bound{*page->next, false};
      if (!page->rows.empty()) from = Bound{std::string(page->rows.front().key), false};
    }
  }
}

}  // namespace varve
