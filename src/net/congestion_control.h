#pragma once

#include <optional>

#include "base/types.h"

namespace varve {

// Takes a socket off BBR while its round trips are spent in a queue, and puts it back afterwards.
//
// BBR sizes its window by the least round trip of the last 10 s. So when other traffic delays the
// acknowledgements, it starves a stream whose own way is clear. Reno does not, but it is several
// times slower where packets are lost at random. Sockets that do not use BBR are left alone.
class CongestionControl {
 public:
  struct RoundTrip {
    Duration least{};
    Duration smoothed{};
  };

  // Call when sending. It seldom makes a system call.
  void Review(int socket, Instant now);
  void OnRoundTrip(int socket, RoundTrip trip, Instant now);

 private:
  Instant reviewed_at_ = kLongAgo;
  std::optional<Instant> queued_at_;  // Set while the socket uses Reno in place of BBR.
};

}  // namespace varve
