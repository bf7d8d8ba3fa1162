#pragma once

#include "flow/tuning.h"

namespace varve {

// How many followers the leader pushes records to itself. Direct pushes save a hop, and no follower
// then depends on another. So it feeds as many as it may until its link fills, and from then on
// about the square root of their number, which gives each relay as much to send as itself.
class FanOut {
 public:
  struct Signs {
    bool links_stay_full = false;
    // Followers that stall together report that too.
    bool probes_queue = false;
  };

  explicit FanOut(const Tuning& tuning) : most_(tuning.fan_out), tuning_(tuning.relays) {}

  // Call for each record. Says whether For has changed.
  bool OnRecord(Instant now, size_t bytes, size_t followers, Signs signs);
  size_t For(size_t followers) const;

 private:
  const size_t most_;
  const RelayTuning& tuning_;
  // The log's recent bytes, which fade with time, and the most of them with a full link.
  double recent_bytes_ = 0;
  double filling_bytes_ = 0;
  Instant recorded_at_ = kLongAgo;
  Instant full_at_ = kLongAgo;
  Instant heavy_at_ = kLongAgo;  // When the log last ran at over half of the rate that filled it.
  Instant widened_at_ = kLongAgo;
  bool narrow_ = false;
  bool on_trial_ = false;  // Only probes have shown a full link, and only once.
};

}  // namespace varve
