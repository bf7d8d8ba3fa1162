#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace varve {

// How long a delay may be before the rest of it counts as time in a queue. Even an idle path is
// seldom as quick as its best.
struct QueueTolerance {
  Duration Over(Duration least) const {
    return std::chrono::duration_cast<Duration>(least * factor) + margin;
  }

  double factor = 1;  // Times the least delay.
  Duration margin{};
};

// When a gauge forgets a short delay, since a path may become slower for good. By default, never.
struct QueueMemory {
  // A delay is forgotten after one or two of these.
  std::optional<Duration> span;
  // The least delay rises by one part in this many of the time that passes.
  std::optional<int> creep;
};

// Tells a queue from distance. The least recent delay on a path is what the path takes when it is
// idle, so what a delay has on top of that was spent in a queue. Not thread-safe.
class QueueGauge {
 public:
  QueueGauge() = default;
  explicit QueueGauge(QueueMemory memory) : memory_(memory) {}

  void Record(Instant now, Duration delay) {
    if (memory_.creep && !empty()) {
      const Duration rise = Elapsed(recorded_at_, now) / *memory_.creep;
      this_span_ += rise;
      if (last_span_ != Duration::max()) last_span_ += rise;
    }
    recorded_at_ = now;
    if (memory_.span && now >= span_began_ + *memory_.span) {
      span_began_ = now;
      last_span_ = std::exchange(this_span_, delay);
    }
    this_span_ = std::min(this_span_, delay);
  }

  // For when the path has changed.
  void Forget() { *this = QueueGauge(memory_); }

  bool empty() const { return least() == Duration::max(); }
  // Duration::max() while it is empty.
  Duration least() const { return std::min(this_span_, last_span_); }

  // How much of `delay` was spent in a queue. Zero while it is empty.
  Duration Queued(Duration delay, QueueTolerance tolerance = {}) const {
    return empty() ? 0s : std::max<Duration>(delay - tolerance.Over(least()), 0s);
  }

 private:
  QueueMemory memory_;
  Instant recorded_at_ = kLongAgo;
  Instant span_began_ = kLongAgo;
  // The least delay in each.
  Duration this_span_ = Duration::max();
  Duration last_span_ = Duration::max();
};

}  // namespace varve
