// How the tailer strings the records that it has read into epochs, and delivers the confirmed ones.

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/hooks.h"
#include "log/tailer.h"

namespace varve {

Status Tailer::Follow(std::vector<Record> starts) {
  if (!starts.empty() && starts.front().position.slot <= confirmed_) {
    return MakeError(ErrorCode::kCorrupt,
                     "{} leaves out records that were confirmed: the store has lost them, or was "
                     "rolled back",
                     NameOf(cluster_, starts.front()));
  }
  const auto is_left_out = [&](const Unconfirmed& held) {
    const auto [epoch, slot] = held.record.position;
    const auto later = std::ranges::upper_bound(
        starts, slot, {}, [](const Record& start) { return start.position.slot; });
    if (later == starts.begin()) return epoch != epoch_ || held.record.rebuilt_for;
    return epoch != later[-1].position.epoch || (held.record.rebuilt_for != later[-1].rebuilt_for &&
                                                 !PLANTED_BUG("late_record_kept_over_tail"));
  };
  if (const auto first = std::ranges::find_if(unconfirmed_, is_left_out);
      first != unconfirmed_.end()) {
    REACHED("tailer.record_beyond_seal");
    GoBackTo(first->record.from());
  }
  std::erase_if(starts, [this](const Record& start) { return start.position.slot < next_.slot; });
  starts_.assign(starts.begin(), starts.end());
  EnterStartedEpochs();
  return kOk;
}

void Tailer::GoBackTo(LogPosition position) {
  next_ = position;
  std::erase_if(unconfirmed_, [&](const Unconfirmed& held) {
    return held.record.position.slot >= position.slot;
  });
  starts_.clear();
  absences_.clear();
}

std::optional<Latches> Tailer::last_latches() const {
  return NeedsLatches(store_) ? named_latches() : std::nullopt;
}

bool Tailer::lacks_latches() const {
  const bool has_first_rounds = next_.epoch.number == 0 && first_turnstile_;
  return NeedsLatches(store_) && !named_latches() && !has_first_rounds;
}

Slot Tailer::last_batch() const {
  Slot slot = next_.slot - 1;
  for (const auto& [record, read_at] : unconfirmed_ | std::views::reverse) {
    if (record.start() == nullptr && std::get<BatchPart>(record.body).last) break;
    slot = slot - 1;
  }
  return slot;
}

bool Tailer::ConfirmOwn(const Record& start, std::span<const Record> rebuilt) {
  // If the tailer has read on, it may hold a late record that the tail replaces.
  if (!rebuilt.empty() && next_ != rebuilt.front().position && next_ != start.next()) return false;
  for (const Record& record : rebuilt) {
    if (next_ == record.position) Append(record);
  }
  if (next_ == start.from()) Append(start);
  if (next_ != start.next()) return false;
  confirmed_ = start.position.slot;
  Deliver();
  return epoch_ == start.position.epoch;
}

void Tailer::Append(Record record) {
  Hold(std::move(record));
  EnterStartedEpochs();
}

void Tailer::Hold(Record record) {
  next_ = record.next();
  const bool trusted = PLANTED_BUG("unconfirmed_record_applied") && record.start() == nullptr;
  const Instant now = Now();
  tail_.OnRecord(record, now);
  confirmed_ = std::max(confirmed_, trusted ? record.position.slot : record.confirmed);
  tail_.lease.OnConfirmed(std::min(confirmed_, record.position.slot));
  unconfirmed_.push_back({std::move(record), now});
}

void Tailer::EnterStartedEpochs() {
  for (; !starts_.empty() && starts_.front().from() == next_; starts_.pop_front()) {
    Hold(std::move(starts_.front()));
  }
}

void Tailer::Complete(const Record& delivered) {
  if (!delivered.panel || !delivered.panel->durable) incomplete_.clear();
  for (; !incomplete_.empty() && incomplete_.front().slot <= delivered.closed_after;
       incomplete_.pop_front()) {
    complete_at_ = std::max(complete_at_, incomplete_.front().at);
  }
}

void Tailer::Deliver() {
  // The rest waits for the next call, so that the caller can see to its links and its memory.
  for (size_t bytes = 0;
       !ahead_.empty() && ahead_.begin()->first <= next_.slot && bytes <= buffer_bytes_;) {
    Record record = TakeFirstAhead();
    if (record.position != next_) continue;
    bytes += record.bytes();
    Append(std::move(record));
  }
  while (!failure_ && !unconfirmed_.empty() &&
         unconfirmed_.front().record.position.slot <= confirmed_) {
    const auto& [record, read_at] = unconfirmed_.front();
    if (const Status delivered = deliver_(record, read_at); !delivered.ok()) {
      failure_ = delivered.error();
      return;
    }
    if (std::exchange(epoch_, record.position.epoch) != record.position.epoch) tails_.clear();
    tail_.confirmed_at = Now();
    delivered_panel_ = record.panel;
    delivered_latches_ = record.latches;
    Complete(record);
    unconfirmed_.pop_front();
  }
  // An absence counts only once its slot has been filled: a log that stands still may have no
  // leader.
  const Slot undelivered =
      unconfirmed_.empty() ? next_.slot : unconfirmed_.front().record.position.slot;
  while (!absences_.empty() && absences_.front().slot < next_.slot &&
         absences_.front().slot <= undelivered) {
    fresh_at_ = absences_.front().at;
    if (absences_.front().may_lack_held) {
      incomplete_.push_back(absences_.front());
    } else {
      complete_at_ = fresh_at_;
    }
    absences_.pop_front();
  }
}

}  // namespace varve
