#pragma once

#include <algorithm>
#include <mutex>

#include "flow/rate_limit.h"
#include "flow/store_tuning.h"

namespace varve {

// Makes bulk creates take turns to write a few bytes each, so that together they keep to one rate.
// Any thread may call.
class UploadTurns {
 public:
  struct Turn {
    Instant at;  // May be in the past.
    size_t bytes = 0;
  };

  // A turn is a millisecond's worth, but at least `least_bytes`.
  UploadTurns(const StoreTuning& tuning, double least_bytes)
      : tuning_(tuning), least_bytes_(least_bytes) {}

  // Says when to write, and how many of the `left` bytes. A create that `gives_way` gets few turns
  // while one that does not is waiting for them.
  Turn Take(Instant now, double bytes_per_second, size_t left, bool gives_way) {
    const size_t bytes =
        std::min(left, static_cast<size_t>(std::clamp(bytes_per_second / 1000, least_bytes_,
                                                      tuning_.most_turn_bytes)));
    const std::lock_guard lock(mutex_);
    const Instant at = limit_.Reserve(now, bytes, bytes_per_second);
    if (gives_way && now < give_way_until_) return {std::max(at, now + tuning_.give_way), bytes};
    if (!gives_way && at > now) give_way_until_ = at + tuning_.turn_slack;
    return {at, bytes};
  }

 private:
  const StoreTuning& tuning_;
  const double least_bytes_;
  std::mutex mutex_;
  RateLimit limit_{tuning_.turn_slack};
  Instant give_way_until_ = kLongAgo;
};

}  // namespace varve
