#include "cluster/leading/due_writes.h"

#include <algorithm>

#include "base/hooks.h"
#include "base/limits.h"
#include "store/date.h"

namespace varve {

void DueWrites::Add(Timestamp after, Instant arrived, Instant due, DeadlineKind kind) {
  const Instant now = Now();
  const Duration left = Elapsed(now, due) + kClockTolerance;
  const Entry entry{
      after, arrived, due, Executor::Current().WallTime() + left, DateOf(store_) + left, kind};
  const std::lock_guard lock(mutex_);
  entries_.push_back(entry);
}

void DueWrites::OnApplied(Timestamp applied, Slot slot) {
  const std::lock_guard lock(mutex_);
  for (; !entries_.empty() && entries_.front().after < applied; entries_.pop_front()) {
    if (!applied_ || entries_.front().due < applied_->due) applied_ = entries_.front();
    last_applied_ = {slot, applied};
  }
  if (applied_ && IsOverdue(*applied_)) {
    late_ = last_applied_;
    applied_.reset();
  }
}

bool DueWrites::AllowsUndatedProof() {
  // It would be judged by the date that the store last gave, which may be from before the freeze.
  if (awaiting_verdict_) return false;
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(entries_, DeadlineKind::kNotAfter, &Entry::kind) > 0) return false;
  // Nothing will show that the applied writes were not overdue.
  late_ = last_applied_;
  applied_.reset();
  return true;
}

Instant DueWrites::first_due() const {
  const std::lock_guard lock(mutex_);
  return entries_.empty() ? Instant::max() : std::ranges::min(entries_, {}, &Entry::due).due;
}

Instant DueWrites::SettledUntil(Instant moment) const {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) {
    if (entry.arrived < moment && IsOverdue(entry)) moment = entry.arrived;
  }
  return moment;
}

DueWrites::Reach DueWrites::late_reach() const {
  const std::lock_guard lock(mutex_);
  return applied_ && IsOverdue(*applied_) ? last_applied_ : late_;
}

Proof DueWrites::Limit(Proof proof) const {
  const Instant moment = SettledUntil(proof.moment);
  if (proof.store_date != Timestamp{}) {
    proof.store_date = proof.store_date - Elapsed(moment, proof.moment);
  }
  proof.moment = moment;
  return proof;
}

bool DueWrites::IsOverdue(const Entry& entry) const {
  return Now() >= entry.due || Executor::Current().WallTime() >= entry.due_by_wall ||
         DateOf(store_) >= entry.due_by_store;
}

}  // namespace varve
