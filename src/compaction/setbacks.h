// Which chores of compaction have failed, and when each is tried again. Each has its own pause, so
// one that keeps failing holds up no other. It does no I/O, and reads no clock.
#pragma once

#include "compaction/room.h"
#include "flow/budget.h"

namespace varve {

// What decides whether a step fits in the store.
struct Outlook {
  double garbage_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t room_bytes = kAnyBytes;
};

class Setbacks {
 public:
  void OnSuccess(Chore chore) { setbacks_[chore] = {}; }
  void OnFailure(Chore chore, bool lacked_room, Outlook outlook, Instant now);
  // Ends the pause of each chore that lacked room, if it now has more, or more to free.
  void Review(const Outlook& outlook);

  bool failing(Chore chore) const { return setbacks_[chore].failures > 0; }
  bool lacks_room(Chore chore) const { return setbacks_[chore].lacked_room; }
  Instant retry_at(Chore chore) const { return setbacks_[chore].retry_at; }
  // How much of this room its next step should plan to use. Plans rest on estimates, so after a
  // failure in a known room they use a half, a quarter, an eighth, and then all of it again.
  uint64_t PlannedBytes(Chore chore, uint64_t room_bytes) const;

 private:
  struct Setback {
    int failures = 0;
    int halvings = 0;
    bool lacked_room = false;
    Outlook outlook;
    Duration pause{};
    Instant retry_at = kLongAgo;
  };

  ByChore<Setback> setbacks_;
};

}  // namespace varve
