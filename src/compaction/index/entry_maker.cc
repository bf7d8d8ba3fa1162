#include "compaction/index/entry_maker.h"

#include <algorithm>
#include <ranges>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/hooks.h"
#include "layers/arena.h"
#include "layers/index/terms.h"
#include "layers/searches.h"

namespace varve {
namespace {

constexpr uint64_t kSliceBytes = 1 * kMiB;
constexpr size_t kBucketsInIndex = 256;
constexpr size_t kSlicesInFlight = 8;
// In each of those.
constexpr size_t kSearchesInFlight = 64;
// How long a row that seems lost holds checkpoints up. It must not stop writes, so that is less
// once ingest has grown large.
constexpr Duration kLossPatience = 5min;
constexpr Duration kPressedLossPatience = 10s;
constexpr size_t kPressingIngestBytes = 128 * kMiB;

std::string_view Copy(Arena& arena, std::string_view bytes) {
  auto* copy = reinterpret_cast<char*>(arena.Allocate(bytes.size()));
  return {copy, bytes.copy(copy, bytes.size())};
}

// Each key's newest row at `ts`, or else why it cannot be found.
Task<std::vector<Search::Outcome>> FindRows(const View& view,
                                            std::span<const std::string_view> keys, Timestamp ts) {
  Backoff backoff(10ms, 250ms);
  std::vector<Search::Outcome> found(keys.size(), TimedOut());
  for (int tries = 1;; ++tries, co_await backoff.Wait()) {
    std::vector<Search> searches;
    searches.reserve(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!found[i].ok()) searches.emplace_back(view, Space::kRows, keys[i], ts);
    }
    AdvanceAll(searches);
    co_await FinishAll(searches);
    for (auto search = searches.begin(); Search::Outcome & outcome : found) {
      if (!outcome.ok()) outcome = std::move(search++->outcome());
    }
    if (tries == kIndexingTries || std::ranges::all_of(found, &Search::Outcome::ok)) {
      co_return found;
    }
  }
}

// For rows of a checkpoint, whose large values compaction may have moved since they were read.
Task<> FindPointersAgain(ViewPtr view, std::span<RowView> rows, Arena& copies) {
  for (RowView& row : rows) {
    if (!IsPointer(row.kind)) continue;
    Search search(*view, Space::kRows, row.key, row.ts);
    co_await search.Finish();
    if (const Search::Outcome& found = search.outcome(); found.ok() && *found) {
      row.payload = Copy(copies, found->value().payload.view());
    }
  }
}

// The rows that some keys had in the base, with their terms.
class OldRows {
 public:
  Task<Status> Read(const View& view, Timestamp ts, std::span<const std::string_view> keys,
                    std::span<const IndexDefinition> indexes) {
    for (size_t first = 0; first < keys.size(); first += kSearchesInFlight) {
      const auto group = keys.subspan(first, std::min(kSearchesInFlight, keys.size() - first));
      std::vector<Search::Outcome> outcomes = co_await FindRows(view, group, ts);
      for (Search::Outcome& outcome : outcomes) {
        if (!outcome.ok() && !IsLostOrDamaged(outcome.error())) co_return outcome.error();
        found_.push_back(std::move(outcome));
      }
      co_await Yield();
    }
    std::vector<RowView> rows(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      if (found_[i].ok() && *found_[i]) rows[i] = found_[i]->value().view();
      rows[i].key = keys[i];
    }
    CO_ASSIGN_OR_RETURN(terms_, co_await Terms::Read(view.checkpoint->storage(), indexes, rows));
    co_return kOk;
  }

  // With no Read, no key had a row.
  Term term(size_t key, size_t index) const {
    if (!terms_) return kNoTerm;
    return found_[key].ok() ? terms_->at(key, index) : kUnreadTerm;
  }

 private:
  std::vector<Search::Outcome> found_;
  std::optional<Terms> terms_;
};

}  // namespace

struct EntryMaker::Plan {
  bool Covers(size_t index, std::string_view key) const {
    return key.starts_with(indexes[index].prefix) && progress[index].Covers(key);
  }

  IndexTools tools;
  std::vector<IndexDefinition> indexes;
  std::vector<IndexProgress> progress;
  Before before;
  Timestamp base_ts;
  std::shared_ptr<const std::atomic<bool>> cancelled;
};

// All the rows of some keys.
struct EntryMaker::Slice {
  Arena copies;
  std::vector<std::string_view> keys;
  std::vector<RowView> rows;
  uint64_t bytes = 0;
};

class EntryMaker::Cursor final : public RowCursor {
 public:
  Cursor(std::shared_ptr<const Plan> plan, std::vector<Bucket> buckets)
      : plan_(std::move(plan)), buckets_(std::move(buckets)) {
    Land();
  }

  void SkipTo(Timestamp ts) override {
    passed_key_.swap(key_);
    do {
      ++item_;
      Land();
    } while (!done() && row_.ts > ts && row_.key == passed_key_);
  }

 private:
  void Land() {
    for (; bucket_ < buckets_.size() && item_ == buckets_[bucket_].items.size(); item_ = 0) {
      buckets_[bucket_++] = {};
    }
    state_ = bucket_ == buckets_.size() ? State::kDone : State::kOnRow;
    if (done()) return;
    auto& [items, keys] = buckets_[bucket_];
    if (item_ == 0) {
      std::ranges::sort(items, {},
                        [](const auto& some) { return std::pair(some.term, some.key_offset); });
    }
    const Bucket::Item& item = items[item_];
    key_ = EntryKey(plan_->indexes[bucket_ / kBucketsInIndex].id, item.term,
                    std::string_view(keys).substr(item.key_offset, item.key_size));
    row_ = {key_, item.ts, item.kind};
  }

  const std::shared_ptr<const Plan> plan_;
  std::vector<Bucket> buckets_;
  size_t bucket_ = 0;
  size_t item_ = 0;
  std::string key_;
  std::string passed_key_;
};

EntryMaker::EntryMaker(IndexTools tools, const Job& job, std::vector<IndexDefinition> indexes,
                       std::vector<IndexProgress> progress, Before before)
    : job_(job), open_(std::make_shared<Slice>()), buckets_(indexes.size() * kBucketsInIndex) {
  plan_ =
      std::make_shared<const Plan>(Plan{std::move(tools), std::move(indexes), std::move(progress),
                                        before, job.base->cut_ts(), job.cancelled});
}

EntryMaker::~EntryMaker() = default;

void EntryMaker::Add(const RowView& row) {
  if (open_->keys.empty() || open_->keys.back() != row.key) {
    const auto covers = [&](size_t index) { return plan_->Covers(index, row.key); };
    if (std::ranges::none_of(std::views::iota(size_t{0}, plan_->indexes.size()), covers)) return;
    if (open_->bytes >= kSliceBytes) SendSlice();
    open_->keys.push_back(Copy(open_->copies, row.key));
  }
  open_->rows.push_back({open_->keys.back(), row.ts, row.kind, Copy(open_->copies, row.payload)});
  open_->bytes += IndexingBytes(row);
}

void EntryMaker::SendSlice() {
  Executor& worker = plan_->tools.Worker(slices_++);
  sent_.emplace_back(open_, RunOn(worker, std::bind_front(Make, plan_, open_)));
  open_ = std::make_shared<Slice>();
  due_ = true;
}

// A table may have been collected under the View, and a store may hide an object for a while. To
// take either for a loss would leave an entry for good.
Task<Result<EntryMaker::Made>> EntryMaker::Make(std::shared_ptr<const Plan> plan,
                                                std::shared_ptr<Slice> slice) {
  const Instant began = Now();
  for (Backoff backoff(50ms, 1s);; co_await backoff.Wait()) {
    CO_ASSIGN_OR_RETURN(Made made, co_await TryToMake(*plan, *slice));
    const auto unread = std::ranges::find(made, kUnreadTerm, &Entry::term);
    if (unread == made.end() || *plan->tools.accepts_losses ||
        (plan->cancelled && *plan->cancelled))
      co_return made;
    const bool presses = plan->tools.views->Load()->ingest_bytes() > kPressingIngestBytes;
    // The wait has an end, and a new leader would only begin it again.
    plan->tools.views->Load()->checkpoint->storage().NoteProgress();
    if (plan->before == Before::kNothing) {
      co_await FindPointersAgain(plan->tools.views->Load(), slice->rows, slice->copies);
    }
    if (Elapsed(began, Now()) < (presses ? kPressedLossPatience : kLossPatience)) continue;
    spdlog::warn(
        "a version of {} is lost or damaged. The indexes go on without it, and may keep a few "
        "entries too many",
        Quoted(unread->row.key));
    *plan->tools.accepts_losses = true;
    co_return made;
  }
}

Task<Result<EntryMaker::Made>> EntryMaker::TryToMake(const Plan& plan, const Slice& slice) {
  const ViewPtr view = plan.tools.views->Load();
  const std::vector<RowView>& rows = slice.rows;
  OldRows old;
  if (plan.before == Before::kRowOfBase) {
    CO_RETURN_IF_ERROR(co_await old.Read(*view, plan.base_ts, slice.keys, plan.indexes));
  }
  CO_ASSIGN_OR_RETURN(const Terms terms,
                      co_await Terms::Read(view->checkpoint->storage(), plan.indexes, rows));
  Made made;
  for (size_t place = 0, key = 0; place < rows.size(); ++place) {
    const RowView& row = rows[place];
    const bool is_oldest = place + 1 == rows.size() || rows[place + 1].key != row.key;
    for (size_t index = 0; index < plan.indexes.size(); ++index) {
      if (!plan.Covers(index, row.key)) continue;
      const Term term = terms.at(place, index);
      const Term earlier = is_oldest ? old.term(key, index) : terms.at(place + 1, index);
      if (earlier != kNoTerm && earlier != term && !PLANTED_BUG("old_entries_stay")) {
        REACHED("index.entry_ended");
        made.push_back({index, earlier, {row.key, row.ts, RowKind::kDelete}});
      }
      // A row that is unread now may have been read when its own entry was made.
      if (term != kNoTerm && (term != earlier || term == kUnreadTerm)) {
        made.push_back({index, term, {row.key, row.ts, RowKind::kInline}});
      }
    }
    key += is_oldest ? 1 : 0;
  }
  co_return made;
}

Task<Status> EntryMaker::Advance() {
  due_ = false;
  co_await Yield();
  co_return co_await Receive(kSlicesInFlight - 1);
}

Task<Status> EntryMaker::Receive(size_t most_left) {
  for (; sent_.size() > most_left; sent_.pop_front()) {
    CO_ASSIGN_OR_RETURN(const Made made, co_await sent_.front().second);
    job_.base->storage().NoteProgress();
    for (const auto& [index, term, row] : made) {
      auto& [items, keys] = buckets_[(index * kBucketsInIndex) + (term >> 56)];
      items.push_back({term, row.ts, keys.size(), static_cast<uint32_t>(row.key.size()), row.kind});
      keys.append(row.key);
    }
  }
  if (job_.cancelled && *job_.cancelled) {
    co_return Error{ErrorCode::kUnavailable, "the job was cancelled"};
  }
  co_return kOk;
}

Task<Result<std::unique_ptr<RowCursor>>> EntryMaker::Finish() {
  if (!open_->rows.empty()) SendSlice();
  CO_RETURN_IF_ERROR(co_await Receive(0));
  co_return std::unique_ptr<RowCursor>(std::make_unique<Cursor>(plan_, std::move(buckets_)));
}

}  // namespace varve
