#pragma once

#include "base/task.h"
#include "store/s3/upload_rate.h"

namespace varve {

// Has one thread's uploads take turns to send small pieces, which together keep to a rate.
class UploadTurns {
 public:
  explicit UploadTurns(UploadRate& rate) : rate_(rate) {}

  // Waits for a turn, and says how many of the `left` bytes to send in it. An upload that
  // `gives_way` gets few turns while another kind is waiting for them.
  Task<size_t> Take(size_t left, bool gives_way);

 private:
  UploadRate& rate_;
  Instant next_turn_ = kLongAgo;
  Instant give_way_until_ = kLongAgo;
};

}  // namespace varve
