#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "cluster/replica/proofs.h"
#include "proposal/deadline.h"
#include "store/store.h"

namespace varve {

// The writes with a deadline that a leader has judged, and not yet applied. Their records may land
// at any time, so once a deadline has passed, no read may show that its write is absent (F13).
// Any thread may call.
class DueWrites {
 public:
  // How far a View has come. Its last batches may be in no record yet.
  struct Reach {
    Slot slot;
    Timestamp ts;
  };

  explicit DueWrites(const Store& store) : store_(store) {}

  // Whether a write with a NOTAFTER has arrived, and has no verdict yet. Add it before this ends.
  void SetAwaitingVerdict(bool any) { awaiting_verdict_ = any; }
  // A write that `arrived` then is about to get a timestamp above `after`, and its deadline passes
  // at `due`.
  void Add(Timestamp after, Instant arrived, Instant due, DeadlineKind kind);
  // A published View has applied this timestamp, and the record at this slot.
  void OnApplied(Timestamp applied, Slot slot);

  // Call as a look begins that may bring no date, on a machine that may have been frozen with its
  // clock. False if only a look at the store can show whether a NOTAFTER has passed.
  bool AllowsUndatedProof();
  // When the first deadline passes. No lease may last longer.
  Instant first_due() const;
  // When the oldest overdue write arrived, or `moment` if that is sooner. Its verdict is too late a
  // moment, since that may rest on a reading of the time from before a freeze.
  Instant SettledUntil(Instant moment) const;
  // Every write that has been applied, and is overdue, is in a View that has come this far.
  Reach late_reach() const;
  // As much of a proof as may be given. Call once its evidence is in.
  Proof Limit(Proof proof) const;

 private:
  struct Entry {
    Timestamp after;
    Instant arrived;
    Instant due;
    // The monotonic clock may stop with its machine, so either of these counts too.
    Timestamp due_by_wall;
    Timestamp due_by_store;
    DeadlineKind kind;
  };

  bool IsOverdue(const Entry& entry) const;

  const Store& store_;
  std::atomic<bool> awaiting_verdict_ = false;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  Reach late_;
  // Of the writes applied after that: the first to be due, and the last one's reach. A freeze may
  // be noticed only once they have been applied.
  std::optional<Entry> applied_;
  Reach last_applied_;
};

}  // namespace varve
