#include "cluster/forwarding/write_window.h"

#include <algorithm>
#include <utility>

namespace varve {

void WriteWindow::Pace(size_t sent_bytes, Instant now) {
  if (spread_ == 0s) return;
  const double part = std::min(static_cast<double>(sent_bytes) / static_cast<double>(bytes_), 1.0);
  open_at_ = std::max(open_at_, now - 2 * tuning_.window.pace_step) +
             std::min(std::chrono::duration_cast<Duration>(part * spread_), tuning_.queue_time);
}

void WriteWindow::OnVerdict(const Trip& trip, Instant now) {
  // A repeated token's receipt has the timestamp of the first copy, which measures nothing.
  if (trip.to_judge < -tuning_.queue_time) return;
  const Duration own = std::max<Duration>(trip.to_verdict + trip.verdict_to_push, 1us);
  const Duration total = own + trip.push_delay;
  to_verdict_ = trip.to_verdict;
  earlier_to_judge_ = trip.earlier_to_judge;
  to_judge_ = std::clamp<Duration>(trip.to_judge, 0s, trip.to_verdict);
  const Duration gap = Elapsed(std::exchange(verdict_at_, now), now);
  const Duration delay = to_judge_ + trip.push_delay;
  distance_.Record(now, std::min(delay, tuning_.window.most_distance));
  const Duration queued =
      std::max(distance_.Queued(delay) + trip.verdict_to_push, std::min(trip.probe_delay, own));

  // Throughput is bytes over time (Little's law). At this trip's throughput, `fitting` bytes would
  // have queued for just the queue time.
  const auto scaled = [&](size_t bytes, Duration time) {
    return bytes * (time / 1us) / (total / 1us);
  };
  const size_t fitting = scaled(trip.bytes_ahead, total - queued + tuning_.queue_time) +
                         std::max<size_t>(scaled(tuning_.window_spare_bytes, own), 1);
  bytes_ = queued > tuning_.queue_time ? fitting : std::max(bytes_, fitting);
  // A little less than the round trip, so that the window is still what sets the rate.
  spread_ = queued > tuning_.queue_time / 2 ? total * 4 / 5 : 0s;

  stall_ = std::max(stall_ - gap / tuning_.shedding.stall_fade, std::min(gap, trip.held + total));
  WatchDelay(trip.held + queued, now);
}

void WriteWindow::WatchDelay(Duration delay, Instant now) {
  if (delay <= tuning_.shedding.late_queues * tuning_.queue_time + stall_) return late_.reset();
  if (!late_) late_ = {now, delay};
  late_->peak = std::max(late_->peak, delay);
  const bool shrinking = delay < late_->peak - late_->peak / 16;
  const bool lasting = now >= late_->since + tuning_.shedding.late_span ||
                       delay >= tuning_.shedding.longest_delay + stall_;
  if (lasting && !shrinking) shed_until_ = now + tuning_.shedding.calm_time;
}

bool WriteWindow::Sheds(Duration held, Instant now) const {
  return now < shed_until_ && held > tuning_.queue_time;
}

void WriteWindow::OnShed(Instant now) { shed_until_ = now + tuning_.shedding.calm_time; }

}  // namespace varve
