#pragma once

#include <deque>
#include <utility>

#include "flow/tuning.h"

namespace varve {

// Keeps a follower from putting more on its link to the leader than the link has lately carried,
// so that probes and pin renewals never have a long queue ahead of them.
//
// Bytes count as carried once a probe sent after them has its reply, and the records that the
// leader pushed before that reply have come. That measures the link both ways, through any relay,
// and leaves out the store. A write that times out frees no room.
class LinkWindow {
 public:
  explicit LinkWindow(const Tuning& tuning) : tuning_(tuning) {}

  // All the bytes ever sent. The value at some moment is called a mark.
  uint64_t sent() const { return sent_; }
  bool has_room() const { return sent_ - carried_ < size(); }
  // Whether so much has been sent since the last probe, at `mark`, that another should measure it.
  bool NeedsProbe(uint64_t mark) const {
    return tuning_.window.probes_per_window * (sent_ - mark) >= size();
  }

  void OnSent(size_t bytes, Instant now) {
    if (sent_ == carried_) waiting_since_ = now;
    sent_ += bytes;
  }

  void OnCarried(uint64_t mark, Duration least_round_trip, Instant now) {
    if (mark > carried_) {
      recent_.push_back({std::exchange(waiting_since_, now), now, std::exchange(carried_, mark)});
    }
    const Duration span = tuning_.window.link_queues * tuning_.queue_time + 2 * least_round_trip;
    while (!recent_.empty() && recent_.front().ended + span < now) recent_.pop_front();
    lately_ = 0;
    if (recent_.empty()) return;
    // A burst is reported all at once, but only part of a slow one crossed within the span.
    const Duration took = std::max(span, Elapsed(recent_.front().began, recent_.back().ended));
    lately_ = (carried_ - recent_.front().carried_before) * (span / 1us) / (took / 1us);
  }

  void OnNewLink() {
    carried_ = sent_;
    lately_ = 0;
    recent_.clear();
  }

 private:
  struct Step {
    Instant began;
    Instant ended;
    uint64_t carried_before = 0;
  };

  // What the link has lately carried, and a little more. So it grows while the link keeps up.
  uint64_t size() const { return lately_ + 2 * tuning_.window_spare_bytes; }

  const Tuning& tuning_;
  uint64_t sent_ = 0;
  uint64_t carried_ = 0;
  uint64_t lately_ = 0;
  Instant waiting_since_;  // For the bytes after `carried_`.
  std::deque<Step> recent_;
};

}  // namespace varve
