#pragma once

#include <atomic>
#include <ctime>
#include <optional>

#include "base/types.h"

namespace varve {

// Carries the date that a store last gave forward on the monotonic clock. A delay or a pause can
// only make it read early. Any thread may call.
class StoreClock {
 public:
  void Set(Timestamp date) { at_zero_ = date - Uptime(); }

  std::optional<Timestamp> Read() const {
    const Timestamp at_zero = at_zero_;
    return at_zero == kUnset ? std::nullopt : std::optional(at_zero + Uptime());
  }

 private:
  static constexpr Timestamp kUnset = Timestamp::Max();

  // The clock of the event loops, with which the date is compared.
  static Duration Uptime() {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return std::chrono::floor<Duration>(std::chrono::seconds(now.tv_sec) +
                                        std::chrono::nanoseconds(now.tv_nsec));
  }

  std::atomic<Timestamp> at_zero_ = kUnset;
};

}  // namespace varve
