#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "layers/view.h"

namespace varve {

// This machine's wall clock and its monotonic one, read together.
struct WallReading {
  static WallReading Take();

  Timestamp date;
  Instant at;
};

// Whether the log shows when `batch`, which is one of `batches`, was confirmed.
bool TellsOfConfirmation(const UndatedBatches& batches, const UndatedBatch& batch);

// Dates each batch by the leader's own wall clock, and holds it back from the calendar until the
// other clocks have had their chance to dispute that one (F9). A clock that both the store's and
// most nodes' contradict is corrected by the nodes', and checked as before. It does no I/O.
class WallReadings {
 public:
  // Earlier leaders have dated the log up to `dated_ts`.
  WallReadings(Timestamp dated_ts, WallReading now)
      : dated_ts_(dated_ts), began_(now), last_(now) {}

  // Takes over what they left undated, whose records' dates may be early by `resolution`. The
  // store's clock had not passed `by_store`. Call it before Settle.
  void Inherit(UndatedBatches batches, Duration resolution,
               std::optional<WallReading> by_store = {}) {
    by_store_ = by_store;
    inherited_ = std::move(batches);
    listing_resolution_ = resolution;
  }

  // A batch with commits in [first, last) is closed, and the cluster's clock says `last`. Gives
  // what to log with it for a successor, unless this clock is disputed.
  std::optional<Stamping> Close(Timestamp first, Timestamp last, WallReading now);
  // The oldest unconfirmed batch is about to be acknowledged. Gives the date of its close.
  Timestamp Confirm(WallReading now);
  // To log with the next batch, since a record's date does not show when it took effect.
  std::vector<LateConfirmation> TakeLateConfirmations() { return std::exchange(late_, {}); }

  // The store gave this date, which may be early by `resolution`, for a record of that batch.
  void HearStore(Timestamp date, Duration resolution, WallReading now);
  // The same for a record that was sent after this clock had said `asked`.
  void HearStore(Timestamp date, Duration resolution, Timestamp asked, WallReading now);
  // Most nodes' clocks lead this one by `lead`, by readings that are at most `age` old.
  void HearNodes(Lead lead, Duration age, WallReading now);
  Duration disputed_for() const {
    return dispute_left_ > 0s ? Elapsed(dispute_began_at_.value(), last_.at) : 0s;
  }

  // Adds the batches up to the new `dated_ts`. True if that is a new state.
  bool Settle(Timestamp dated_ts, Calendar& calendar);
  // Lines through the rest, with earlier leaders' too.
  std::vector<Calendar::Line> Unchecked() const;

 private:
  WallReading Corrected(WallReading now) const {
    return {now.date + correction_.value_or(0s), now.at};
  }
  void Note(WallReading now);
  void Dispute();
  std::deque<BatchDates> InheritedBounds() const;
  void SettleInherited(Calendar& calendar) const;

  Timestamp dated_ts_;
  bool is_line_early_ = false;  // The calendar's last line began beyond what was dated.
  const WallReading began_;
  WallReading last_;
  Instant leapt_at_ = kLongAgo;
  std::optional<Instant> dispute_began_at_;  // The last one.
  // For how much longer the store's dates must bear this clock out before it is believed again.
  Duration dispute_left_{};
  Instant store_heard_at_ = began_.at;
  WallReading nodes_heard_ = began_;
  bool store_objected_ = false;
  // The last leads of most nodes' clocks over this one, while they outvote it.
  std::deque<Lead> outvoted_by_;
  std::optional<Duration> correction_;
  UndatedBatches inherited_;
  Duration listing_resolution_{};
  std::optional<WallReading> by_store_;
  std::vector<LateConfirmation> late_;
  std::deque<BatchDates> unsettled_;
  // The clocks at the close of each of the newest batches that are not confirmed yet.
  std::deque<WallReading> unconfirmed_;
};

}  // namespace varve
