#pragma once

#include <deque>

#include "flow/tuning.h"
#include "log/batch.h"
#include "sequencer/flight_window.h"

namespace varve {

// Gathers verdicts into batches, says when the open batch is to be sealed, and keeps each sealed
// one until it is confirmed. It does no I/O and reads no clock.
class BatchBuilder {
 public:
  struct Sent {
    Batch batch;
    Instant closed_at;
    FlightWindow::Flight flight;
    size_t encoded_bytes = 0;
  };

  // What the time of the next seal depends on, beside the batches themselves.
  struct Pace {
    Duration heartbeat{};
    int64_t nodes = 1;
    size_t records_in_flight = 0;
    // A panel confirms batches, so they are not spaced by the store's creates.
    bool held = false;
    // The log has little room, so verdicts wait for the next heartbeat.
    bool sparing = false;
    // The state has a change that should not wait for a heartbeat.
    bool has_news = false;
    // A batch is wanted by then, even an empty one.
    Instant wanted_by = Instant::max();
  };

  // `distance` is a first guess at how long the store takes over an empty record.
  BatchBuilder(const Tuning& tuning, Duration distance)
      : tuning_(tuning), window_(tuning, distance) {}

  void Add(Verdict verdict);
  // Has the open batch sealed soon, even if it is empty.
  void WantSoon() { wanted_ = true; }
  // For filling in all but its verdicts.
  Batch& open() { return open_; }

  // Whether another commit may be judged now.
  bool has_room() const { return open_bytes_ < window_.batch_bytes() && window_.has_room(); }
  size_t open_bytes() const { return open_bytes_; }
  size_t unconfirmed_bytes() const { return open_bytes_ + in_flight_bytes_; }
  bool OpenChangesRows() const;
  bool UnconfirmedChangesRows() const;

  Instant SealTime(const Pace& pace) const;
  // Gives the open batch's encoding, and opens another. The seal `began` at one moment, which the
  // next is spaced from, and the batch got its time at `closed_at`.
  Bytes Seal(Instant began, Instant closed_at);

  // The sealed batches that are not yet confirmed, oldest first.
  const std::deque<Sent>& in_flight() const { return in_flight_; }
  // How far apart to start creates that overlap, so that they are spread evenly.
  Duration CreateSpacing() const;
  // A record's create took this long.
  void OnCreated(Duration took) { create_time_ += (took - create_time_) / 8; }
  // The batches that were closed up to then are in the store, or on the panel's disks.
  void OnDurable(Timestamp closed, Instant now);
  // Forgets the oldest batch, which is durable.
  void OnConfirmed();

 private:
  const Tuning& tuning_;
  FlightWindow window_;
  Batch open_;
  size_t open_bytes_ = 0;
  bool wanted_ = false;
  Instant sealed_at_ = kLongAgo;
  std::deque<Sent> in_flight_;
  size_t stored_ = 0;  // So many of those, from the first on, are durable.
  size_t in_flight_bytes_ = 0;
  Duration create_time_{};  // A moving average.
};

}  // namespace varve
