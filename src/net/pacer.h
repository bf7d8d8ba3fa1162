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
  // Who is at the other end of a loop's connections.
  struct Traffic {
    Duration pause_per_connection;  // Less than it takes to serve one of its messages.
    int64_t fewest_connections;     // With fewer that are busy, it does not pause.
    Duration longest_pause;
    double smallest_batch;  // A pause that gathers fewer events is not worth their wait.
    bool posts_wait;        // Whether other threads' posts are gathered too.
  };
  static constexpr Traffic kPlain{3us, 50, 400us, 5, false};
  // Each batch of fresh reads also costs a node a round trip to its leader.
  static constexpr Traffic kClients{5us, 50, 800us, 10, false};
  // Their messages are encrypted, and nearly every post sends one.
  static constexpr Traffic kPeers{10us, 15, 400us, 2, true};
  // Each link is seldom busy, so every message would wake the thread. One client that waits for
  // each of its reads uses too few links to be slowed, unless the cluster has over 20 nodes.
  static constexpr Traffic kSharing{30us, 20, 800us, 1.5, true};

  explicit Pacer(Traffic traffic = kPlain) : traffic_(traffic) {}

  // What the pacer remembers of one connection.
  struct Mark {
    uint64_t window = 0;
  };

  void OnReady(Mark& connection);
  void OnPoll(Instant now);

  bool holds_posts() const { return traffic_.posts_wait; }
  bool pacing() const { return pause_ > 0us; }
  // Polling before this would find too little.
  Instant next_poll() const { return polled_at_ + pause_; }

 private:
  Traffic traffic_;
  Instant polled_at_ = kLongAgo;
  Duration pause_{};

  uint64_t window_ = 1;
  Instant window_began_ = kLongAgo;
  int64_t events_ = 0;
  int64_t busy_connections_ = 0;
};

}  // namespace varve
