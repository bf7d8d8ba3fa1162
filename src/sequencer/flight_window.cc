#include "sequencer/flight_window.h"

#include <algorithm>
#include <utility>

namespace varve {
namespace {

// A quarter of the time at which StorePace calls a store too slow.
constexpr Duration kLongestQueue = 250ms;
constexpr size_t kLeastBatches = 4;
constexpr size_t kFirstBytes = 512 * kKiB;
constexpr size_t kLeastBytes = 128 * kKiB;

}  // namespace

FlightWindow::FlightWindow(const Tuning& tuning, Duration distance)
    : batches_(std::min(tuning.records_in_flight, kLeastBatches)),
      record_bytes_(tuning.record_bytes),
      most_bytes_(tuning.records_in_flight * tuning.record_bytes),
      least_bytes_(std::min(kLeastBytes, most_bytes_)),
      window_bytes_(std::min(kFirstBytes, most_bytes_)),
      distance_(distance),
      last_unqueued_(distance) {}

FlightWindow::Flight FlightWindow::OnSent(size_t bytes) {
  flying_bytes_ += bytes;
  return {bytes, flying_bytes_, window_bytes_, last_was_late_};
}

void FlightWindow::OnStored(const Flight& flight, Duration took) {
  flying_bytes_ -= flight.bytes;
  // What the smallest window cannot avoid is distance. So if the store itself slows down, the
  // window shrinks only until it has learned that. It takes two batches, since one may have
  // stalled.
  const bool unqueued = flight.bytes_ahead <= least_bytes_ || flight.window_bytes == least_bytes_;
  distance_ = std::min(unqueued ? std::exchange(last_unqueued_, took) : distance_, took);

  const Duration queued = std::max<Duration>(took - distance_, 1us);
  // At this batch's rate, so many bytes would have queued for just the longest time.
  const size_t fitting = flight.bytes_ahead * (kLongestQueue / 1us) / (queued / 1us);
  last_was_late_ = queued > kLongestQueue && !unqueued;
  if (last_was_late_) {
    // One stall delays every batch in flight. Only a queue also delays those that are sent next.
    if (!flight.follows_late) return;
    window_bytes_ = std::max(std::min(window_bytes_, fitting) * 3 / 4, least_bytes_);
  } else if (2 * flight.bytes >= BatchBytesIn(flight.window_bytes)) {
    // Only a batch that was at least half full says that the link can take more.
    window_bytes_ =
        std::max(window_bytes_, std::min({fitting, 2 * flight.window_bytes, most_bytes_}));
  }
}

}  // namespace varve
