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
// It is sized from how long commits take to be judged, and their records to be pushed. That leaves
// out the time in the store, so a distant store does not look like a queue.
class WriteWindow {
 public:
  // The measurements of one commit, from its arrival in this node until its room is freed.
  struct Trip {
    size_t bytes_ahead = 0;  // Undecided when it was sent, its own included.
    Duration held{};         // In this node, before it was sent.
    // From its sending until its timestamp, by the cluster's clock as this node knew it. A follower
    // with no relay learns that clock from replies that queue behind pushes, so that queue counts
    // too.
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
  // How long a commit that is sent now will probably take to be judged. It is the lesser of two
  // trips that did not overlap, so that a single stall does not raise it.
  Duration time_to_judge() const { return std::min(to_judge_, earlier_to_judge_); }

  // How long after one packet of commits the next may wait, to share the leader's work on it. That
  // is too little to show beside a commit's time, or to be taken for a queue.
  Duration spacing() const { return std::min(to_verdict_ / 32, tuning_.queue_time / 25); }

  // Call for each commit that is sent. While commits queue, it moves open_at() so as to spread the
  // window over a round trip. Otherwise a whole window would share one record, be freed at once,
  // and go out as a burst again.
  void Pace(size_t sent_bytes, Instant now);
  void OnVerdict(const Trip& trip, Instant now);
  void OnNewLink() {
    distance_.Forget();
    to_judge_ = earlier_to_judge_ = to_verdict_ = spread_ = {};
  }

  // Whether to refuse a surplus commit that has been held this long. That happens only after waits
  // have kept growing while verdicts came, so the backlog of a failover or a stall is served.
  bool Sheds(Duration held, Instant now) const;
  // A commit has been given up, so the overload is not over.
  void OnShed(Instant now);

 private:
  // Starts shedding if commits have been late for long enough.
  void WatchDelay(Duration delay, Instant now);

  // An unbroken run of late commits.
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
  Duration to_verdict_{};
  QueueGauge distance_;  // Of `to_judge`.
  Instant verdict_at_ = kLongAgo;
  Duration stall_{};  // The longest recent wait during which no verdict came at all.
  std::optional<Late> late_;
  Instant shed_until_ = kLongAgo;
};

}  // namespace varve
