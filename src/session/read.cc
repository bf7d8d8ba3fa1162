#include "session/read.h"

#include <algorithm>
#include <list>

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/turn_meter.h"

namespace varve {
namespace {

constexpr size_t kGetsInFlight = 64;

Status CheckSize(const Snapshot& snapshot) {
  if (snapshot.transfer_bytes() <= kMaxReadBytes) return snapshot.Charge();
  return MakeError(ErrorCode::kInvalid,
                   "one read returns at most {} bytes of values; ask for fewer keys",
                   kMaxReadBytes);
}

Task<Status> GetInto(Entry& entry, const Snapshot& snapshot, Search search, ValueRange part,
                     uint64_t& fetched_bytes) {
  CO_ASSIGN_OR_RETURN(entry, co_await snapshot.Get(std::move(search), part));
  fetched_bytes += entry.value.size();
  co_return kOk;
}

}  // namespace

void Read::Clear() {
  DropResult();
  query = {};
  keys.clear();
  if (keys.capacity() > Search::kGroupSize) keys = std::vector<std::string_view>();
  status = kOk;
  stage_ = Stage::kUnopened;
  overtaken_ = false;
  kept_ts_.reset();
  place_.reset();
  tripped_.reset();
}

size_t Read::kept_bytes() const {
  return buffers_.size() * (RowBuffer::kMostKeptBytes + sizeof(Search) + sizeof(Entry));
}

void Read::Open(Snapshot snapshot, ReadBudget::Reservation& room) {
  stage_ = Stage::kRunning;
  found.ts = snapshot.ts();
  room_ = &room;
  fetched_bytes_ = keys_done_ = 0;
  snapshot_.emplace(std::move(snapshot)).ChargeTo(room);
  if (std::holds_alternative<OfKeys>(query)) BeginSearches(0);
}

// Only the first keys have buffers, which are not to be shared among values that are all kept.
void Read::BeginSearches(size_t first_key) {
  const size_t count = std::min(Search::kGroupSize, keys.size() - first_key);
  if (buffers_.size() < count) buffers_.resize(count);
  searches_.clear();
  for (size_t i = 0; i < count; ++i) {
    RowBuffer* buffer = first_key == 0 ? &buffers_[i] : nullptr;
    searches_.push_back(snapshot().NewSearch(keys[first_key + i], buffer));
  }
}

Search& Read::SearchFor(size_t key) {
  if (key > 0 && key % Search::kGroupSize == 0) {
    BeginSearches(key);
    Search::Group group;
    for (Search& search : searches_) group.push_back(&search);
    Search::Advance(group);
  }
  return searches_[key % Search::kGroupSize];
}

Status Read::ChargeForKeys() {
  size_t bytes = keys.size() * ReadBudget::kRowBytes;
  for (const std::string_view key : keys) bytes += key.size();
  // A buffer holds the whole of a value, however little of it was asked for.
  if (std::get<OfKeys>(query).part != ValueRange{})
    bytes += searches_.size() * RowBuffer::kMostKeptBytes;
  return room_->Charge(bytes);
}

std::optional<Status> Read::TakeFromMemory() {
  if (std::holds_alternative<OfView>(query)) {
    other = snapshot().shared_view();
    return kOk;
  }
  const auto* of_keys = std::get_if<OfKeys>(&query);
  if (of_keys == nullptr || searches_.size() < keys.size() ||
      !std::ranges::all_of(searches_, Snapshot::IsAtHand)) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(ChargeForKeys());
  for (Search& search : searches_) {
    found.entries.push_back(snapshot().TakeEntry(search, of_keys->part));
  }
  return snapshot().Charge();
}

Task<Status> Read::Fetch(Refusal refusal, Executor& scans) {
  snapshot_->KeepToMemory(refusal);  // NOLINT(*-unchecked-optional-access)
  if (const auto* of_keys = std::get_if<OfKeys>(&query)) {
    co_return co_await FetchKeys(of_keys->part);
  }
  const auto* range = std::get_if<RangeQuery>(&query);
  if (range != nullptr && !own_room_ && PageJob::Suits(*range)) {
    page_job_ = std::make_unique<PageJob>(snapshot(), *range, room_->budget());
    CO_ASSIGN_OR_RETURN(other, co_await page_job_->Run(scans, *room_));
  } else if (range != nullptr) {
    CO_ASSIGN_OR_RETURN(other, co_await snapshot().Range(*range));
  } else if (const auto* changes = std::get_if<ChangeQuery>(&query)) {
    CO_ASSIGN_OR_RETURN(other, co_await snapshot().Changes(*changes));
  } else {
    CO_ASSIGN_OR_RETURN(other,
                        co_await snapshot().History(keys[0], std::get<OfHistory>(query).limit));
  }
  co_return kOk;
}

Entries Read::TakeProgress() {
  if (own_room_) return {};  // It gives up that room, and its time has not begun.
  found.entries.resize(keys_done_ - keys_done_ % Search::kGroupSize);
  return {found.ts, std::exchange(found.entries, {})};
}

Status Read::ResumeProgress() {
  Entries earlier = tripped_ ? std::exchange(tripped_->found, {}) : Entries{};
  if (earlier.entries.empty() || earlier.ts != found.ts) return kOk;
  found = std::move(earlier);
  keys_done_ = found.entries.size();
  for (const Entry& entry : found.entries) fetched_bytes_ += entry.value.size();
  return snapshot().ChargeForKept(fetched_bytes_);
}

// Each search goes on from where it stopped, so no key is searched twice.
Task<Status> Read::FetchKeys(ValueRange part) {
  CO_RETURN_IF_ERROR(ChargeForKeys());
  CO_RETURN_IF_ERROR(ResumeProgress());
  found.entries.resize(keys.size());
  size_t most_gets = 0;
  const absl::Cleanup refund = [&] { room_->Refund(most_gets * ReadBudget::kLookupBytes); };
  TaskScope scope;
  struct Get {
    size_t key;
    Future<Status> outcome;
  };
  std::list<Get> gets;
  TurnMeter turn;
  for (size_t next = keys_done_; next < keys.size() || !gets.empty();) {
    if (!gets.empty() &&
        (next == keys.size() || gets.size() == kGetsInFlight || gets.front().outcome.ready())) {
      keys_done_ = gets.front().key;
      CO_RETURN_IF_ERROR(co_await gets.front().outcome);
      gets.pop_front();
      CO_RETURN_IF_ERROR(CheckSize(snapshot()));
      continue;
    }
    Search& search = SearchFor(next);
    Entry& entry = found.entries[next++];
    if (Snapshot::IsAtHand(search)) {
      entry = snapshot().TakeEntry(search, part);
    } else {
      if (gets.size() == most_gets) {
        ++most_gets;
        CO_RETURN_IF_ERROR(room_->Charge(ReadBudget::kLookupBytes));
      }
      Task<Status> get = GetInto(entry, snapshot(), std::move(search), part, fetched_bytes_);
      // The last key needs no task beside this one.
      if (next == keys.size() && gets.empty()) {
        keys_done_ = next - 1;
        CO_RETURN_IF_ERROR(co_await get);
      } else {
        gets.push_back({next - 1, Start(scope, std::move(get))});
      }
    }
    CO_RETURN_IF_ERROR(CheckSize(snapshot()));
    if (turn.Spend(entry.value.size()) && next < keys.size()) co_await Yield();
  }
  co_return kOk;
}

void Read::Close() {
  searches_.clear();
  page_job_.reset();
  snapshot_.reset();
}

void Read::DropResult() {
  task_.Cancel();
  Close();
  found.entries.clear();
  if (found.entries.capacity() > Search::kGroupSize) found = {found.ts};
  other = {};
  own_room_.reset();
  room_ = nullptr;
}

void Read::DropBuffers() {
  buffers_ = std::vector<RowBuffer>();
  searches_ = std::vector<Search>();
}

}  // namespace varve
