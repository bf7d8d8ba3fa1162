#include "compaction/index/entry_maker.h"

#include <algorithm>
#include <ranges>

#include "base/async.h"
#include "base/hooks.h"
#include "layers/index/terms.h"
#include "layers/searches.h"

namespace varve {
namespace {

constexpr uint64_t kSliceBytes = 1 * kMiB;
constexpr size_t kSlicesInFlight = 8;
// In each of those.
constexpr size_t kSearchesInFlight = 64;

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
  explicit Cursor(const absl::btree_map<Head, Chain>& chains)
      : chain_(chains.begin()), end_(chains.end()) {
    EnterChain();
  }

  void SkipTo(Timestamp ts) override {
    const std::string_view row_key = entry_->row_key;
    do {
      entry_ = entry_->next;
    } while (entry_ != nullptr && entry_->ts > ts && entry_->row_key == row_key);
    if (entry_ != nullptr) return Land();
    ++chain_;
    EnterChain();
  }

 private:
  void EnterChain() {
    state_ = chain_ == end_ ? State::kDone : State::kOnRow;
    if (done()) return;
    key_ = EntryKey(chain_->first.first, chain_->first.second);
    entry_ = chain_->second.first;
    Land();
  }

  void Land() {
    key_.resize(kEntryHeadBytes);
    row_ = {key_.append(entry_->row_key), entry_->ts, entry_->kind};
  }

  absl::btree_map<Head, Chain>::const_iterator chain_;
  const absl::btree_map<Head, Chain>::const_iterator end_;
  const Entry* entry_ = nullptr;
  std::string key_;
};

EntryMaker::EntryMaker(IndexTools tools, const Job& job, std::vector<IndexDefinition> indexes,
                       std::vector<IndexProgress> progress, Before before)
    : job_(job), open_(std::make_shared<Slice>()) {
  if (tools.workers.empty()) tools.workers.push_back(&Executor::Current());
  plan_ = std::make_shared<const Plan>(
      Plan{std::move(tools), std::move(indexes), std::move(progress), before, job.base->cut_ts()});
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
  const std::vector<Executor*>& workers = plan_->tools.workers;
  Executor& worker = *workers[slices_++ % workers.size()];
  sent_.emplace_back(open_, RunOn(worker, std::bind_front(Make, plan_, open_)));
  open_ = std::make_shared<Slice>();
  due_ = true;
}

Task<Result<EntryMaker::Made>> EntryMaker::Make(std::shared_ptr<const Plan> plan,
                                                std::shared_ptr<Slice> slice) {
  const ViewPtr view = plan->tools.views->Load();
  const std::vector<RowView>& rows = slice->rows;
  OldRows old;
  if (plan->before == Before::kRowOfBase) {
    CO_RETURN_IF_ERROR(co_await old.Read(*view, plan->base_ts, slice->keys, plan->indexes));
  }
  CO_ASSIGN_OR_RETURN(const Terms terms,
                      co_await Terms::Read(view->checkpoint->storage(), plan->indexes, rows));
  Made made;
  for (size_t place = 0, key = 0; place < rows.size(); ++place) {
    const RowView& row = rows[place];
    const bool is_oldest = place + 1 == rows.size() || rows[place + 1].key != row.key;
    for (size_t index = 0; index < plan->indexes.size(); ++index) {
      if (!plan->Covers(index, row.key)) continue;
      const IndexId id = plan->indexes[index].id;
      const Term term = terms.at(place, index);
      const Term earlier = is_oldest ? old.term(key, index) : terms.at(place + 1, index);
      if (earlier != kNoTerm && earlier != term && !PLANTED_BUG("old_entries_stay")) {
        REACHED("index.entry_ended");
        made.emplace_back(Head{id, earlier}, Entry{row.key, row.ts, RowKind::kDelete});
      }
      // A row that is unread now may have been read when its own entry was made.
      if (term != kNoTerm && (term != earlier || term == kUnreadTerm)) {
        made.emplace_back(Head{id, term}, Entry{row.key, row.ts, RowKind::kInline});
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
    for (const auto& [head, entry] : made) {
      const bool same_key = !entries_.empty() && entries_.back().row_key == entry.row_key;
      const std::string_view key = same_key ? entries_.back().row_key : Copy(keys_, entry.row_key);
      Entry& kept = entries_.emplace_back(Entry{key, entry.ts, entry.kind});
      Chain& chain = chains_[head];
      (chain.last == nullptr ? chain.first : chain.last->next) = &kept;
      chain.last = &kept;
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
  co_return std::unique_ptr<RowCursor>(std::make_unique<Cursor>(chains_));
}

}  // namespace varve
