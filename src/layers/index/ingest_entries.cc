#include "layers/index/ingest_entries.h"

#include <deque>

#include "base/hooks.h"
#include "layers/index/terms.h"

namespace varve {
namespace {

// A few milliseconds of work.
constexpr uint64_t kStepBytes = 1 * kMiB;
// Rows gather for this long, so that a busy node does not wake the other thread for each batch.
constexpr Duration kRest = 1ms;

using GenerationPtr = std::shared_ptr<const Generation>;

bool Lags(const Generation& generation) {
  return generation.entries() != nullptr &&
         generation.entries()->covered() < generation.commit_order().size();
}

// Covers so many rows, unless the generation is pruned first.
Task<Status> CatchUp(Storage storage, std::weak_ptr<const Generation> weak, size_t rows) {
  for (;; co_await Yield()) {
    const GenerationPtr generation = weak.lock();
    if (!generation || generation->entries()->covered() >= rows) co_return kOk;
    CO_RETURN_IF_ERROR(co_await generation->entries()->Extend(storage, generation->commit_order()));
  }
}

}  // namespace

size_t IngestEntries::MostFlushedBytes(const RowView& row) const {
  size_t bytes = 0;
  for (const IndexDefinition& index : indexes_) {
    if (row.key.starts_with(index.prefix)) bytes += kEntryHeadBytes + FlushedBytes({row.key});
  }
  return row.kind == RowKind::kDelete ? bytes : 2 * bytes;
}

Task<Status> IngestEntries::Extend(Storage storage, const CommitOrder& rows) {
  std::vector<RowView> next;
  const size_t first = covered();
  for (uint64_t bytes = 0; bytes < kStepBytes && first + next.size() < rows.size();) {
    bytes += IndexingBytes(next.emplace_back(rows[first + next.size()]));
  }
  CO_ASSIGN_OR_RETURN(const Terms terms, co_await Terms::Read(storage, indexes_, next));

  std::deque<std::string> keys;
  std::vector<RowView> added;
  for (size_t row = 0; row < next.size(); ++row) {
    for (size_t index = 0; index < indexes_.size(); ++index) {
      if (terms.at(row, index) == kNoTerm) continue;
      keys.push_back(EntryKey(indexes_[index].id, terms.at(row, index), next[row].key));
      added.push_back({keys.back(), next[row].ts, RowKind::kInline});
    }
  }
  entries_.Add(Space::kRows, added);
  covered_.store(first + next.size(), std::memory_order_release);
  co_return kOk;
}

IngestIndexer::IngestIndexer(const ViewCell& views, Executor& background)
    : views_(views), background_(background) {
  tasks_.Spawn(Loop());
}

Task<> IngestIndexer::Loop() {
  co_await noted_.Wait();
  for (;;) {
    ViewPtr view = views_.Load();
    const auto lagging =
        std::ranges::find_if(view->generations, [](const auto& some) { return Lags(*some); });
    if (lagging == view->generations.end()) {
      view.reset();
      co_await noted_.Wait();
      continue;
    }
    auto catch_up = std::bind_front(CatchUp, view->checkpoint->storage(), std::weak_ptr(*lagging),
                                    (*lagging)->commit_order().size());
    view.reset();
    PAUSE_POINT("index.ingest_lags");
    auto catching_up = RunOn(background_, std::move(catch_up));
    // Until the store answers again, lookups try the rows that are not covered.
    const Status done = co_await catching_up;
    co_await Sleep(done.ok() ? kRest : Duration(1s));
  }
}

}  // namespace varve
