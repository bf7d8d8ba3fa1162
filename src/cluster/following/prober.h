#pragma once

#include <deque>
#include <optional>

#include "cluster/context/context.h"
#include "cluster/following/leader_clock.h"
#include "cluster/messages/messages.h"
#include "flow/queue_gauge.h"

namespace varve {

// Decides when a follower probes its leader. A probe travels behind the follower's writes and its
// reply behind the pushes, so together they measure the link, and they bring the cluster's clock.
class Prober {
 public:
  explicit Prober(NodeContext& node) : node_(node), tuning_(node.shared.tuning.probes) {}

  // When to send the next probe. `awaits_record` says that a client waits for one that may be held
  // up.
  Instant Due(bool awaits_record) const;
  // The next probe. Send it at once, behind every command that has been forwarded.
  Probe Next();
  // No probe sent so far will be answered.
  void OnLinkBroken();

  // Gives the round trip, unless the reply answers no probe.
  std::optional<Duration> OnReply(const ProbeReply& reply);
  // Makes room in the forwarder's windows, now that the records up to `pushed` have been pushed.
  // Records read from the store do not count, since their pushes are still queued.
  void CreditLink(Slot pushed);

  // How long ago the oldest probe left that waits for its reply, or for the pushes before that.
  Duration Waited() const;

 private:
  struct SentProbe {
    uint64_t id = 0;
    Instant at;
    uint64_t forwarded = 0;  // The link window's count.
  };
  // A reply whose records have yet to be pushed.
  struct Mark {
    Slot confirmed;
    uint64_t forwarded = 0;
    Instant sent_at;
  };

  Duration LeastDelay(ClusterTime said, Instant now);
  // The leader's clock is known to have passed this time. If by our clock it cannot have yet, this
  // machine was frozen: report that, and forget what was known of the leader's clock (F10).
  void CheckForFreeze(LeaderTime passed);

  NodeContext& node_;
  const ProbeTuning& tuning_;
  uint64_t last_id_ = 0;
  Instant probed_at_ = kLongAgo;
  uint64_t forwarded_ = 0;  // The link window's count when the last probe left.
  Duration round_trip_{};
  QueueGauge round_trips_;
  std::deque<SentProbe> unanswered_;
  std::deque<Mark> marks_;
  LeaderClock leader_clock_;
  // The steady time in the last reply, and when the leader had said it at the latest.
  Timestamp said_;
  Instant said_by_ = kLongAgo;
};

}  // namespace varve
