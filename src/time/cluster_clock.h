// One of this folder's two entry points: it stamps a batch. read_point.h resolves a `When`.
#pragma once

#include <deque>
#include <vector>

#include "layers/view.h"
#include "log/batch.h"
#include "store/store.h"
#include "time/readings/dater.h"
#include "time/readings/wall_readings.h"
#include "time/readings/witnesses.h"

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

  // Closes `batch`, which may be the epoch's `last`, and gives it all that a successor would date
  // it by. Follows the `witnesses`, and adds to `state` the evidence that is complete. True if that
  // changes the state.
  bool Stamp(Batch& batch, bool last, const Witnesses& witnesses, ClusterState& state);
  // The store has confirmed a record, perhaps the `last`, of the batch that was closed at `closed`.
  void OnConfirmed(ClusterTime closed, bool last);
  // The next batch, which was closed at `closed`, is confirmed with no new word from the store.
  void OnHeld(ClusterTime closed);
  // The store has confirmed a record that holds only such batches, up to this one.
  void OnRecorded(Timestamp closed);
  // The machine is known to have been frozen for long.
  void OnFrozen();

  // How many nodes' clocks it last followed.
  int64_t nodes() const { return nodes_; }
  // For a cut: the batches that are not settled yet.
  std::vector<Calendar::Line> Unchecked() const { return readings_.Unchecked(); }
  // Whether a log that is dated to `dated_ts` shows every freeze that is known.
  bool HasLoggedFreezes(Timestamp dated_ts) const { return dated_ts >= frozen_ts_; }

 private:
  // `first_ts` is this leader's.
  Task<> Inherit(UndatedBatches batches, Timestamp first_ts);
  void DoubtUnwitnessed(UndatedBatches& batches, Timestamp first_ts) const;
  Timestamp At(Instant moment) const { return origin_.ts + Elapsed(origin_at_, moment); }
  Lead StoreLead() const;
  // Reads the wall clock for a batch with these verdicts.
  std::optional<Stamping> ReadWall(const std::vector<Verdict>& verdicts);
  // Moves toward the time that most wall clocks agree on, by a step if they are far ahead.
  void Follow(const Witnesses& witnesses);
  bool Settle(bool last, ClusterState& state);
  void HearNodes(const std::vector<NodeClock>& nodes);
  // Ends a span of the timeline, moves the clock, and begins the next.
  void Adjust(Duration change, Duration leap = {});
  void Step(Duration change, Duration leap);

  Store& store_;
  ClusterTime origin_;
  Instant origin_at_;
  Instant followed_at_;
  Instant asked_at_ = kLongAgo;  // The witnesses.
  int64_t nodes_ = 1;
  Timestamp last_;
  Timestamp stamped_;  // The last batch.
  Dater dater_;
  WallReadings readings_;
  // The batches that were held and are in no confirmed record, with the date of each one's close.
  std::deque<std::pair<ClusterTime, Timestamp>> held_;
  ClusterTime span_from_;
  ClusterTime stepped_;
  // How far it began behind this node's wall clock. To make that up at once is no leap.
  Duration began_behind_{};
  Timestamp frozen_ts_;
  Instant warned_at_ = kLongAgo;
  TaskScope listing_;
};

}  // namespace varve
