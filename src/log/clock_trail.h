#pragma once

#include <algorithm>
#include <deque>

#include "log/record.h"

namespace varve {

// Finds, from the log alone, a moment before which no freeze of a leader is left untold (F9).
//
// A leader that thaws goes on from its old clock, until the answer to a create that it began after
// the thaw brings the store's date. So this follows three steps: a slot is found unwritten, a
// record is begun once that slot is confirmed, and a batch is closed once that record is.
class ClockTrail {
 public:
  void OnUnwritten(Slot slot, Instant asked_at) {
    if (!unwritten_.empty() && unwritten_.back().slot == slot) unwritten_.pop_back();
    unwritten_.push_back({slot, asked_at});
  }

  // Call for each record, in order, once it has been applied.
  void OnApplied(const Record& record) {
    if (const Instant moment = Take(unwritten_, record.confirmed); moment != kLongAgo) {
      begun_.push_back({record.position.slot, moment});
    }
    // A batch is closed just as its first part is begun.
    if (!within_batch_) known_at_close_ = record.confirmed;
    const auto* part = std::get_if<BatchPart>(&record.body);
    within_batch_ = part != nullptr && !part->last;
    if (part != nullptr && part->last) {
      timed_at_ = std::max(timed_at_, Take(begun_, known_at_close_));
    }
  }

  Instant timed_at() const { return timed_at_; }

 private:
  struct Step {
    Slot slot;
    Instant after;
  };

  // Removes the steps up to `slot`, and gives the moment of the last.
  static Instant Take(std::deque<Step>& steps, Slot slot) {
    Instant moment = kLongAgo;
    for (; !steps.empty() && steps.front().slot <= slot; steps.pop_front()) {
      moment = steps.front().after;
    }
    return moment;
  }

  std::deque<Step> unwritten_;
  std::deque<Step> begun_;
  bool within_batch_ = false;
  Slot known_at_close_;
  Instant timed_at_ = kLongAgo;
};

}  // namespace varve
