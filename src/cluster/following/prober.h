#pragma once

#include <deque>
#include <optional>

#include "cluster/context/context.h"
#include "cluster/following/leader_clock.h"
#include "cluster/messages/messages.h"
#include "flow/queue_gauge.h"

namespace varve {

// Decides when a follower probes its leader, and works out from the replies and lulls how current
// the follower's View is. A probe asks which records the leader has confirmed.
class Prober {
 public:
  explicit Prober(NodeContext& node) : node_(node), tuning_(node.shared.tuning.probes) {}

  // When to send the next probe. `awaits_relay` says that a verdict must come through a relay.
  Instant Due(bool awaits_relay) const;
  // The next probe. Send it at once, behind every command that has been forwarded.
  Probe Next();
  // No probe sent so far will be answered.
  void OnLinkBroken();

  // Gives the round trip, unless the reply answers no probe.
  std::optional<Duration> OnReply(const ProbeReply& reply);
  void OnProof(const Proof& proof);
  void OnLull(const Lull& lull);
  // A reply shows that the View was current when its probe left, but only once the records that it
  // names have been applied (F3, F4). This records that for each such reply.
  void CreditReplies();
  // When the newest probe left whose reply has been credited.
  Instant credited_at() const { return credited_at_; }
  // By the leader's word the View was current at `sent_at`, and by its proof at `proved_at`.
  void Vouch(Instant sent_at, Instant proved_at);
  // Makes room in the forwarder's windows, now that the records up to `pushed` have been pushed.
  // Records read from the store do not count, since their pushes are still queued.
  void CreditLink(Slot pushed);

  // The least time between packets that the leader last asked for.
  Duration spacing() const { return spacing_; }

 private:
  struct SentProbe {
    uint64_t id = 0;
    Instant at;
    uint64_t forwarded = 0;  // The link window's count.
  };
  // A reply whose records have yet to be applied.
  struct Answer {
    uint64_t id = 0;
    Instant sent_at;
    Slot confirmed;
  };
  // A reply whose records have yet to be pushed.
  struct Mark {
    Slot confirmed;
    uint64_t forwarded = 0;
    Instant sent_at;
  };

  void TakeProof(const Proof& proof);
  Duration LeastDelay(ClusterTime said, Instant now);
  // The leader's clock is known to have passed this time. If by our clock it cannot have yet, this
  // machine was frozen: report that, and forget what was known of the leader's clock (F10).
  void CheckForFreeze(LeaderTime passed);

  // How overdue the oldest probe is that waits for its reply, or for the pushes before that.
  Duration Delay() const;

  NodeContext& node_;
  const ProbeTuning& tuning_;
  uint64_t last_id_ = 0;
  Instant probed_at_ = kLongAgo;
  uint64_t forwarded_ = 0;  // The link window's count when the last probe left.
  Duration round_trip_{};
  QueueGauge round_trips_;
  Duration spacing_{};
  std::deque<SentProbe> unanswered_;
  std::deque<Answer> uncredited_;
  // The same, before and after the leader's proof. A proved one gives way only to another.
  std::deque<Answer> unproved_;
  std::deque<Answer> proved_;
  uint64_t proved_id_ = 0;  // Of the newest that was proved.
  Instant credited_at_ = kLongAgo;
  std::deque<Mark> marks_;
  uint64_t last_read_id_ = 0;  // Of the last probe that a read waited for.
  LeaderClock leader_clock_;
  // The steady time in the last reply, and when the leader had said it at the latest.
  Timestamp said_;
  Instant said_by_ = kLongAgo;
  Instant lull_heard_at_ = kLongAgo;
};

}  // namespace varve
