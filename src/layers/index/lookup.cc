// Snapshot::Range, where an index serves the filter.
#include <algorithm>

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/turn_meter.h"
#include "layers/filter/filtered_rows.h"
#include "layers/index/candidates.h"
#include "layers/searches.h"
#include "layers/snapshot.h"

namespace varve {
namespace {

Counter pages("index_pages", "Pages of filtered scans that an index has served");

// The rows that are searched for side by side.
constexpr size_t kGroupKeys = 64;
// A search takes many times as long as a step over an entry.
constexpr size_t kStepsPerSearch = 16;

// Takes one page's candidates, a group at a time.
class Groups {
 public:
  Groups(Candidates& candidates, size_t most_steps, Instant until)
      : candidates_(candidates), most_steps_(most_steps), until_(until) {}

  // Up to `most` keys. It stops only between keys, and after at least one, so pages advance.
  Task<Result<std::vector<std::string>>> Take(size_t most, auto may_fetch) {
    std::vector<std::string> keys;
    for (;; candidates_.Next(), ++steps_) {
      if (candidates_.waiting()) {
        CO_RETURN_IF_ERROR(may_fetch());
        CO_RETURN_IF_ERROR(co_await candidates_.Load());
        slow_ = Now() > until_;
      }
      if (candidates_.done()) co_return keys;
      if (candidates_.key() != last_key_) {
        if (steps_ > 0 && (keys.size() == most || spent())) co_return keys;
        last_key_ = candidates_.key();
      }
      if (candidates_.may_match() && (keys.empty() || keys.back() != last_key_)) {
        keys.push_back(last_key_);
        steps_ += kStepsPerSearch;
      }
      if (turn_.Spend(last_key_.size())) co_await Yield();
    }
  }

  // Whether the page has had its share of work, or of time.
  bool spent() const { return steps_ >= most_steps_ || slow_; }
  void ReadClock() { slow_ = Now() > until_; }
  // No key up to this one is still to come.
  const std::string& last_key() const { return last_key_; }

 private:
  Candidates& candidates_;
  const size_t most_steps_;
  const Instant until_;
  size_t steps_ = 0;
  bool slow_ = false;
  std::string last_key_;
  TurnMeter turn_;
};

}  // namespace

Task<Status> Snapshot::SearchAll(std::span<Search> searches) const {
  AdvanceAll(searches);
  const auto waiting = static_cast<size_t>(std::ranges::count(searches, false, &Search::over));
  if (waiting == 0) {
    co_await Yield();
    co_return kOk;
  }
  CO_RETURN_IF_ERROR(MayFetch());
  CO_RETURN_IF_ERROR(Charge(waiting * ReadBudget::kLookupBytes));
  co_await FinishAll(searches);
  if (reservation_ != nullptr) reservation_->Refund(waiting * ReadBudget::kLookupBytes);
  co_return kOk;
}

Task<Result<Page>> Snapshot::RangeByIndex(const RangeQuery& query,
                                          const IndexedTerm& wanted) const {
  REACHED("index.page_served");
  pages.Add();
  const Storage& storage = view_->checkpoint->storage();
  const Instant until = Now() + kLongestPage;
  const size_t runs = view_->checkpoint->manifest().tree.entry_runs.size();
  CO_RETURN_IF_ERROR(Charge(runs * ReadBudget::kLookupBytes));
  Candidates candidates(*view_, ts_, query, wanted, reservation_);
  Groups groups(candidates, storage.tuning.page_steps, until);

  Page page{.ts = ts_};
  RowCollector rows(page, query);
  FilteredRows filtered(page, query, rows);
  do {
    auto taking = groups.Take(std::min(kGroupKeys, query.limit), [this] { return MayFetch(); });
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys, co_await taking);
    std::vector<Search> searches;
    searches.reserve(keys.size());
    for (const std::string& key : keys) searches.push_back(NewSearch(key));
    CO_RETURN_IF_ERROR(co_await SearchAll(searches));

    for (size_t i = 0; i < keys.size() && !page.next; ++i) {
      CO_ASSIGN_OR_RETURN(const std::optional<Version> found, std::move(searches[i].outcome()));
      if (!found) continue;
      const RowView row{keys[i], found->ts, found->kind, found->payload.view()};
      if (!IsScanned(row, query, ts_)) continue;
      CO_RETURN_IF_ERROR(Collect(row, filtered));
      const bool is_last = i + 1 == keys.size() && candidates.done();
      if (filtered.IsFull(storage.tuning) && !is_last) page.next = keys[i];
    }
    groups.ReadClock();
    if (!page.next && !candidates.done() && groups.spent()) page.next = groups.last_key();
  } while (!page.next && !candidates.done());

  ValueStream values;
  CO_RETURN_IF_ERROR(co_await filtered.Finish(storage, values, {}, until));
  co_return page;
}

}  // namespace varve
