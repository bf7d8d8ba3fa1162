#pragma once

#include <cstdint>

#include "base/types.h"

namespace varve {

// Decides how long an event loop may leave its sockets alone after a poll. Waking a thread can cost
// more than the request that woke it, so a loop with many busy connections takes them in batches.
//
// The pause is shorter than it takes to serve each busy connection once, so it cannot limit clients
// that each wait for a reply. A loop with few clients, or little to do, does not pause at all.
class Pacer {
 public:
  // What the pacer remembers of one connection.
  struct Mark {
    uint64_t window = 0;
  };

  void OnReady(Mark& connection);
  void OnPoll(Instant now);

  bool pacing() const { return pause_ > 0us; }
  // Polling before this would find too little.
  Instant next_poll() const { return polled_at_ + pause_; }

 private:
  Instant polled_at_ = kLongAgo;
  Duration pause_{};

  uint64_t window_ = 1;
  Instant window_began_ = kLongAgo;
  int64_t events_ = 0;
  int64_t busy_connections_ = 0;
};

}  // namespace varve
