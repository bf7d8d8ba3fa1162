#pragma once

#include <deque>
#include <optional>

#include "cluster/context.h"
#include "cluster/leader_clock.h"
#include "cluster/messages.h"

namespace varve {

// When a follower should probe its leader, and what the replies and lulls prove about its View.
class Prober {
 public:
  explicit Prober(NodeContext& node) : node_(node) {}

  // When to send the next probe. `awaits_relay` says that a verdict must come through a relay.
  Instant Due(bool awaits_relay) const;
  // Send it at once.
  Probe Next();
  // No probe sent so far will be answered.
  void OnLinkBroken();

  // Gives the round trip, unless the reply answers no probe.
  std::optional<Duration> OnReply(const ProbeReply& reply);
  void OnLull(const Lull& lull);
  // Gives the View the freshness of each reply whose records have been applied (F3, F4).
  void CreditReplies();

  // What the leader last asked for.
  Duration spacing() const { return spacing_; }

 private:
  struct SentProbe {
    uint64_t id = 0;
    Instant at;
  };
  struct Answer {
    Instant sent_at;
    Slot confirmed;
  };

  NodeContext& node_;
  uint64_t last_id_ = 0;
  Instant probed_at_ = kLongAgo;
  Duration round_trip_{};
  Duration least_round_trip_ = Duration::max();
  Duration spacing_{};
  std::deque<SentProbe> unanswered_;
  std::deque<Answer> uncredited_;
  LeaderClock leader_clock_;
  Instant lull_heard_at_ = kLongAgo;
};

}  // namespace varve
