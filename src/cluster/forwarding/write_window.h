#pragma once

#include <algorithm>
#include <optional>

#include "flow/queue_gauge.h"
#include "flow/tuning.h"

namespace varve {

// How many bytes of commits a node may have on their way through the leader: enough to keep it
// busy, and so few that they queue only briefly. The rest wait in the node, where they hold up no
// record and no read, and where a refusal is certain and costs the leader nothing (W7).
//
// It goes by how long commits take to be judged, and their records to be pushed. That leaves out
// the time in the store, so a distant store does not look like a queue.
class WriteWindow {
 public:
  // What became of one commit.
  struct Trip {
    size_t bytes_ahead = 0;  // Undecided when it was sent, its own included.
    Duration held{};         // In this node.
    // From its sending, by the cluster's clock as this node knew it. Without a relay that
    // knowledge comes behind the leader's pushes, so their queue counts too.
    Duration to_judge{};
    Duration to_verdict{};
    Duration verdict_to_push{};  // If the verdict was read from the store.
    // How overdue a probe was when the record was pushed. Unlike `to_judge`, this covers a relay's
    // queue, and the time that the record itself took on the link.
    Duration probe_delay{};
    Duration push_delay{};        // On the leader, what a follower would have waited on top.
    Duration earlier_to_judge{};  // What last_to_judge() gave when it was sent.
  };

  explicit WriteWindow(const Tuning& tuning)
      : tuning_(tuning), distance_({.creep = tuning.window.distance_creep}) {}

  size_t bytes() const { return bytes_; }
  // No commit should be sent before this.
  Instant open_at() const { return open_at_; }
  Duration last_to_judge() const { return to_judge_; }
  // What a commit that is sent now can be expected to need. It is the lesser of two trips' times.
  // The first ended before the second began, so one stall does not count.
  Duration time_to_judge() const { return std::min(to_judge_, earlier_to_judge_); }

  // While commits queue, spreads the window over a round trip. Sent at once, it would share one
  // record, and so be freed at once and sent at once again.
  void Pace(size_t sent_bytes, Instant now);
  void OnVerdict(const Trip& trip, Instant now);
  void OnNewLink() {
    distance_.Forget();
    to_judge_ = earlier_to_judge_ = spread_ = {};
  }

  // Whether to give up a commit that has been held this long. Only once waits have grown
  // while verdicts kept coming, so the backlog of a failover or a stall is served.
  bool Sheds(Duration held, Instant now) const;
  // A commit has been given up, so the overload is not over.
  void OnShed(Instant now);

 private:
  void WatchDelay(Duration delay, Instant now);

  struct Late {
    Instant since;
    Duration peak;
  };

  const Tuning& tuning_;
  size_t bytes_ = SIZE_MAX;
  Duration spread_{};  // How long a whole window takes to send.
  Instant open_at_ = kLongAgo;
  Duration to_judge_{};
  Duration earlier_to_judge_{};
  QueueGauge distance_;  // Of `to_judge`.
  Instant verdict_at_ = kLongAgo;
  Duration stall_{};  // The longest of late that a commit waited with no verdict coming.
  std::optional<Late> late_;
  Instant shed_until_ = kLongAgo;
};

}  // namespace varve
