#pragma once

#include <ctime>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace varve {

// Carries the date that a store last gave forward on the monotonic clock. A delay or a pause can
// only make it read early. Any thread may call.
class StoreClock {
 public:
  // The clock of the event loops, with which the date is compared.
  static Duration Uptime() {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return std::chrono::floor<Duration>(std::chrono::seconds(now.tv_sec) +
                                        std::chrono::nanoseconds(now.tv_nsec));
  }

  // `asked_at` is an Uptime. The newest request counts, since the answer to an older one may have
  // waited through a freeze of this machine.
  void Set(Duration asked_at, Timestamp date) {
    const std::scoped_lock lock(mutex_);
    if (asked_at < asked_at_) return;
    asked_at_ = asked_at;
    at_zero_ = date - Uptime();
  }

  std::optional<Timestamp> Read() const {
    const std::scoped_lock lock(mutex_);
    return at_zero_ ? std::optional(*at_zero_ + Uptime()) : std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  Duration asked_at_{};
  std::optional<Timestamp> at_zero_;
};

}  // namespace varve
