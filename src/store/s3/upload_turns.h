#pragma once

#include "base/task.h"
#include "flow/rate_limit.h"
#include "store/s3/upload_rate.h"

namespace varve {

// Makes uploads take turns to send a few bytes each, so that together they keep to the allowed
// rate. Not thread-safe.
class UploadTurns {
 public:
  UploadTurns(UploadRate& rate, const StoreTuning& tuning) : rate_(rate), tuning_(tuning) {}

  // Waits for a turn, and says how many of the `left` bytes to send in it. An upload that
  // `gives_way` gets few turns while one that does not is waiting for them.
  Task<size_t> Take(size_t left, bool gives_way);

 private:
  UploadRate& rate_;
  const StoreTuning& tuning_;
  RateLimit limit_{tuning_.turn_slack};
  Instant give_way_until_ = kLongAgo;
};

}  // namespace varve
