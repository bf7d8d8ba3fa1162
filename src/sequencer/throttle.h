#pragma once

#include "flow/tuning.h"
#include "layers/view.h"

namespace varve {

// Slows commits as ingest nears its limit, so that they seldom meet the limit itself and time out
// there (W7). Nobody knows when the flush will end, so it spreads the room that is left over twice
// the time that the flush has taken so far. The room then halves each time that time quadruples.
class Throttle {
 public:
  explicit Throttle(const Tuning& tuning)
      : limit_bytes_(tuning.ingest_bytes),
        slow_room_bytes_((tuning.ingest_bytes - tuning.generation_bytes) / 2),
        longest_pause_(tuning.sequencer.longest_pause) {}

  // Whether ingest has no room at all, until a pickup.
  bool IsFull(const View& view) const;

  // Whether ingest is so near its limit that commits are slowed. Any thread may call.
  bool Slows(const View& view) const {
    return view.generations.size() > 1 && Room(view) < slow_room_bytes_;
  }

  // No commit should be admitted before this.
  Instant open_at() const { return open_at_; }

  // Accounts for commits of this size, admitted when the cluster's clock said `now`.
  void Charge(size_t bytes, const View& view, Timestamp now);
  // A pickup may have made room.
  void Reset() { open_at_ = kLongAgo; }

 private:
  size_t Room(const View& view) const;

  size_t limit_bytes_;
  size_t slow_room_bytes_;
  Duration longest_pause_;
  Instant open_at_ = kLongAgo;
};

}  // namespace varve
