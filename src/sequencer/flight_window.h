#pragma once

#include <algorithm>

#include "flow/tuning.h"

namespace varve {

// How many bytes of batches the leader may have on their way to the store. On a narrow link, full
// records would queue behind each other until another node stood, or pass for a slow store.
// So the window starts small, doubles with each round trip in which batches queue only briefly, and
// shrinks when they queue for long in two round trips running. Once it is wide open, only the
// LogWriter's limits apply.
class FlightWindow {
 public:
  // A batch, as it was sent.
  struct Flight {
    size_t bytes = 0;
    size_t bytes_ahead = 0;  // Its own included.
    size_t window_bytes = 0;
    bool follows_late = false;  // The last batch to be confirmed by then had queued for long.
  };

  // `distance` is a first guess at how long the store takes over an empty record.
  FlightWindow(const Tuning& tuning, Duration distance);

  // A batch of this size is full.
  size_t batch_bytes() const { return BatchBytesIn(window_bytes_); }
  // Whether more commits may join the open batch.
  bool has_room() const { return window_bytes_ == most_bytes_ || flying_bytes_ < window_bytes_; }

  Flight OnSent(size_t bytes);
  void OnStored(const Flight& flight, Duration took);

 private:
  size_t BatchBytesIn(size_t window_bytes) const {
    return std::min(window_bytes / batches_, record_bytes_);
  }

  const size_t batches_;  // In a window that is too narrow for full records.
  const size_t record_bytes_;
  const size_t most_bytes_;
  const size_t least_bytes_;
  size_t window_bytes_;
  size_t flying_bytes_ = 0;
  bool last_was_late_ = false;
  // The part of a batch's time that a smaller window would not save.
  Duration distance_;
  Duration last_unqueued_;
};

}  // namespace varve
