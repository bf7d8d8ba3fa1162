#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/read_budget.h"
#include "base/task.h"
#include "layers/changes.h"
#include "layers/query.h"
#include "layers/search.h"
#include "layers/view.h"

namespace varve {

class FilteredRows;
class ReadAhead;
class RowCollector;
struct IndexedTerm;

// The committed state as of one timestamp, read through one View. A missing or damaged object is an
// error (kNotFound, kUnavailable or kCorrupt), never an absent key. The snapshot and the arguments
// must outlive each task.
class Snapshot {
 public:
  // Fails with kTooOld below the View's horizon, and kNotYet above its applied timestamp.
  static Result<Snapshot> At(ViewPtr view, Timestamp ts);

  Timestamp ts() const { return ts_; }
  const View& view() const { return *view_; }
  const ViewPtr& shared_view() const { return view_; }
  // The bytes of values that its reads have found or set out to fetch, for their time limit.
  // Another thread may ask during Range.
  uint64_t transfer_bytes() const {
    return std::atomic_ref(transfer_bytes_).load(std::memory_order_relaxed);
  }
  // From now on, reads are charged before they allocate, and fail as the charge does.
  void ChargeTo(ReadBudget::Reservation& reservation) { reservation_ = &reservation; }
  // From now on, Get, Range and History fail with `refusal` where they need more than memory.
  using Refusal = Error (*)();
  void KeepToMemory(Refusal refusal) { refusal_ = refusal; }
  // Charges for `overhead`, and for the values found since the last call. Get and TakeEntry
  // leave small values to their caller, which makes this call once it has a few.
  Status Charge(size_t overhead = 0) const;
  // Counts values that an earlier try of the same read has found.
  Status ChargeForKept(uint64_t bytes) const { return ChargeFor(bytes, ReadBudget::kCopies); }

  // The key's newest row, deletes included, without fetching a large value. A delete at or below
  // the horizon may be gone.
  Task<Result<std::optional<Version>>> Find(Space space, std::string_view key) const;

  Task<Result<Entry>> Get(std::string_view key, ValueRange part = {}) const {
    return Get(NewSearch(key), part);
  }
  // The same in two steps, between which the search may be advanced with others.
  Search NewSearch(std::string_view key, RowBuffer* buffer = nullptr) const {
    return {*view_, Space::kRows, key, ts_, buffer};
  }
  Task<Result<Entry>> Get(Search search, ValueRange part = {}) const;

  // Whether Get would neither wait nor fail. If so, TakeEntry gives the same with no task.
  static bool IsAtHand(Search& search);
  Entry TakeEntry(Search& search, const ValueRange& part) const;

  Task<Result<Page>> Range(const RangeQuery& query) const;

  // Newest first: every version above the horizon, then the value that the key had at the horizon.
  // The same on every node with that horizon, whatever has been compacted. Fails with kInvalid if
  // the values come to more than 256 MiB.
  Task<Result<std::vector<HistoryEntry>>> History(std::string_view key, size_t limit) const;

  // The first of the View's changes after this snapshot, in whole commits. Its work is bounded, so
  // the page may be short, or have got nowhere yet. Fails with kInvalid if one commit's values come
  // to more than 256 MiB.
  Task<Result<ChangePage>> Changes(const ChangeQuery& query) const;

 private:
  class ChangeValues;

  Snapshot(ViewPtr view, Timestamp ts) : view_(std::move(view)), ts_(ts) {}

  // Call one before each read of a block that memory lacks, and of any large value.
  Status MayFetch() const;
  Status MayFetch(const BlobPointer& value) const;
  // Counts `bytes` of keys and values as found, and charges for so many copies of them.
  Status ChargeFor(uint64_t bytes, size_t copies, size_t overhead = 0) const;
  Status ChargeForPage(size_t bytes, size_t rows, std::unique_ptr<ReadAhead>& ahead) const;
  // Charges for a row of a page, and then adds it.
  Status Collect(const RowView& row, const RangeQuery& query, RowCollector& rows) const;
  Status Collect(const RowView& row, FilteredRows& rows) const;
  Task<Result<Page>> RangeByIndex(const RangeQuery& query, const IndexedTerm& wanted) const;
  Task<Status> SearchAll(std::span<Search> searches) const;

  ViewPtr view_;
  Timestamp ts_;
  mutable uint64_t transfer_bytes_ = 0;
  mutable uint64_t charged_bytes_ = 0;  // Of those.
  ReadBudget::Reservation* reservation_ = nullptr;
  Refusal refusal_ = nullptr;
};

}  // namespace varve
