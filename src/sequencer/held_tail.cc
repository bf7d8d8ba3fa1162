#include "sequencer/held_tail.h"

#include <algorithm>

#include "base/hooks.h"
#include "log/deputation.h"

namespace varve {
namespace {

// If seats leave so many unanswered, batches go at the store's pace.
constexpr size_t kMostUnconfirmed = 1000;

}  // namespace

void HeldTail::Add(HeldBatch batch, std::vector<SeatEntry> entries, bool may_precede_record) {
  bytes_ += batch.encoded.size();
  tail_.push_back({std::move(batch), std::move(entries), may_precede_record, Now()});
}

// A leader whose looks succeed while its creates hang must not go on for ever (H9).
bool HeldTail::has_holders() const {
  return !backed_up_ && bytes_ <= tuning_.unrecorded_bytes &&
         tail_.size() - held_ <= kMostUnconfirmed &&
         (tail_.empty() || Now() < tail_.front().at + kLongestVouching) && handlers_.entrust({});
}

void HeldTail::Offer() {
  if (tail_.empty() || !has_holders()) return;
  const std::optional<PanelId> panel = handlers_.entrust(tail_.back().batch.end.slot);
  if (!panel) return;
  if (std::exchange(holders_, *panel) != *panel) {
    offered_ = 0;
  }
  for (; offered_ < tail_.size(); ++offered_) {
    const Sealed& next = tail_[offered_];
    tasks_.Spawn(AwaitHold(handlers_.hold(*panel, confirmed_, next.entries), next.batch.closed));
  }
}

Task<> HeldTail::AwaitHold(Future<bool> held, Timestamp closed) {
  co_await Yield();  // No handler may run inside Offer.
  if (!co_await held || closed <= synced_ts_) co_return;
  synced_ts_ = closed;
  handlers_.on_held();
}

std::optional<HeldBatch> HeldTail::TakeHeld() {
  if (held_ == tail_.size()) return std::nullopt;
  const Sealed& next = tail_[held_];
  if (next.batch.closed > synced_ts_ || !next.may_precede_record) return std::nullopt;
  // A takeover that gives up the tail refuses only so many timestamps, and clocks can leap (H9).
  if (next.batch.closed > recorded_ts_ + kLongestVouching) return std::nullopt;
  ++held_;
  held_bytes_ += next.batch.encoded.size();
  confirmed_ts_ = next.batch.closed;
  return next.batch;
}

void HeldTail::OnRecorded(Slot slot, bool backed_up) {
  backed_up_ = backed_up;
  confirmed_ = slot;
  for (; !tail_.empty() && tail_.front().batch.end.slot <= slot; tail_.pop_front()) {
    const HeldBatch& batch = tail_.front().batch;
    recorded_ts_ = batch.closed;
    bytes_ -= batch.encoded.size();
    if (offered_ > 0) --offered_;
    if (held_ == 0) continue;
    --held_;
    held_bytes_ -= batch.encoded.size();
  }
  confirmed_ts_ = std::max(confirmed_ts_, recorded_ts_);
}

Timestamp HeldTail::ClosedBy(Slot slot) const {
  const auto later = std::ranges::partition_point(
      tail_, [slot](const Sealed& sealed) { return sealed.batch.end.slot <= slot; });
  return later == tail_.begin() ? recorded_ts_ : later[-1].batch.closed;
}

bool HeldTail::IsUnconfirmedAt(Slot slot) const {
  return held_ < tail_.size() && tail_[held_].entries.front().slot <= slot;
}

std::optional<Instant> HeldTail::WaitingSince(Slot slot) const {
  const auto first =
      std::partition_point(tail_.begin() + static_cast<ptrdiff_t>(held_), tail_.end(),
                           [slot](const Sealed& sealed) { return sealed.batch.end.slot <= slot; });
  return first == tail_.end() ? std::nullopt : std::optional(first->at);
}

}  // namespace varve
