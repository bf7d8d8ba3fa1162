#pragma once

#include <vector>

#include "layers/view.h"
#include "log/batch.h"
#include "sequencer/census.h"
#include "sequencer/dater.h"
#include "sequencer/wall_readings.h"
#include "store/store.h"

namespace varve {

// The leader's source of timestamps (F7). It continues from the log on the monotonic clock, and
// follows wall time only slowly or by steps that it owns up to in ClusterTime::gained. No answer
// rests on how well it follows: the timeline says when each timestamp was made (F9).
class ClusterClock {
 public:
  // This node must have just won its epoch. The clock makes up for the time with no leader.
  ClusterClock(Store& store, const View& view);

  ClusterTime Read() const;
  // Later than every timestamp given before, in this epoch or an earlier one.
  ClusterTime Next();

  // Moves toward the time that most of these wall clocks agree on, by a step if they are far ahead
  // and `may_step`. Their leads are over `as_of`, which was read before them.
  void Follow(const std::vector<NodeClock>& nodes, Timestamp as_of, bool may_step);
  // Reads the wall clock for a batch with these verdicts, which is about to be closed.
  std::optional<Stamping> Stamp(const std::vector<Verdict>& verdicts);
  // The store has confirmed a record, perhaps the `last`, of the batch that was closed at `closed`.
  void OnConfirmed(ClusterTime closed, bool last);
  std::vector<LateConfirmation> TakeLateConfirmations() {
    return readings_.TakeLateConfirmations();
  }
  // The machine is known to have been frozen for long.
  void OnFrozen();

  // Adds the evidence that is complete, or all that there is in the epoch's `last` batch. True if
  // that is a new state.
  bool Settle(bool last, ClusterState& state);
  // For a cut: the batches that are not settled yet.
  std::vector<Calendar::Line> Unchecked() const { return readings_.Unchecked(); }
  // Whether a log that is dated to `dated_ts` shows every freeze that is known.
  bool HasLoggedFreezes(Timestamp dated_ts) const { return dated_ts >= frozen_ts_; }

 private:
  Task<> Inherit(UndatedBatches batches);
  Timestamp At(Instant moment) const { return origin_.ts + Elapsed(origin_at_, moment); }
  Lead StoreLead() const;
  void HearNodes(const std::vector<NodeClock>& nodes);
  // Ends a span of the timeline, moves the clock, and begins the next.
  void Adjust(Duration change, Duration leap = {});
  void Step(Duration change, Duration leap);

  Store& store_;
  ClusterTime origin_;
  Instant origin_at_;
  Instant followed_at_;
  Timestamp last_;
  Timestamp stamped_;  // The last batch.
  Dater dater_;
  WallReadings readings_;
  ClusterTime span_from_;
  ClusterTime stepped_;
  // How far it began behind this node's wall clock. To make that up at once is no leap.
  Duration began_behind_{};
  Timestamp frozen_ts_;
  Instant warned_at_ = kLongAgo;
  TaskScope listing_;
};

}  // namespace varve
