#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "layers/view.h"
#include "sequencer/census.h"
#include "sequencer/store_clock_watch.h"
#include "store/store.h"

namespace varve {

// The leader's source of timestamps (F7). It continues from the log on the monotonic clock, and
// follows wall time only slowly or by steps that it owns up to in ClusterTime::gained.
class ClusterClock {
 public:
  // This node must have just written its fence.
  ClusterClock(const Store& store, const View& view);

  ClusterTime Read() const;
  // Later than every timestamp given before, in this epoch or an earlier one.
  ClusterTime Next();

  // Makes up, before the epoch's first timestamp, for time in which the log stood still. A step
  // goes no further than two clocks have come.
  void Resume(const View& view, ClusterState& state);

  // Moves toward the time that most of these wall clocks agree on, by a step if they are far ahead
  // and `may_step`. Notes the dates at which it was wrong (F9). True if it changed `state`.
  // The leads are over `as_of`, which was read before them.
  bool Follow(std::vector<ClockLead> leads, Timestamp as_of, bool may_step, ClusterState& state);

  // The store's clock as one of those wall clocks. Unset if it gives no date.
  std::optional<ClockLead> StoreVote(Timestamp now) const;

  // The store has confirmed a batch that was closed at `closed`, and first sent at `began`.
  void OnConfirmed(Timestamp closed, Instant began);
  // The machine is known to have been frozen for long.
  void OnFrozen() { frozen_ = true; }
  // Whether the clock may have stood still, and NoteLoss has yet to say so.
  bool has_loss() const { return frozen_ || watch_.ShowsLoss(); }
  // Whether the store's date is so far ahead that Follow would step, or open a dispute.
  bool IsBehindStore() const;
  // Has ages stop here if it has a loss (F9). True if so.
  bool NoteLoss(ClusterState& state);

 private:
  void Adjust(Duration change);
  bool StoreObjects();
  // These are true if they changed `state`.
  bool NoteStoreLead(ClusterState& state) const;
  bool NoteMove(ClusterState& state);
  void Dispute(std::string_view witness, ClusterState& state) const;

  const Store& store_;
  StoreClockWatch watch_;
  ClusterTime origin_;
  Instant origin_at_;
  Instant followed_at_;
  Timestamp last_;
  // When most wall clocks, and the store's, last showed that it was not behind.
  Timestamp in_time_ts_;
  // The store has given its date since this.
  Timestamp store_heard_ts_;
  Instant store_objected_at_ = kLongAgo;
  Instant warned_at_ = kLongAgo;
  // The sum of the adjustments that `moved_in_dispute` lacks.
  Duration unnoted_move_{};
  bool frozen_ = false;
};

}  // namespace varve
