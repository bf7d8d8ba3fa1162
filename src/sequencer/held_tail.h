#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/async.h"
#include "flow/tuning.h"
#include "log/held_batch.h"
#include "log/seat_entry.h"

namespace varve {

// The batches that are sealed, and not yet in a confirmed record. While a durable panel sits, it
// has every seat sync them, and says which may be confirmed ahead of their records (H2).
class HeldTail {
 public:
  struct Handlers {
    // As Deputation::Entrust. With no slot, it only asks.
    std::function<std::optional<PanelId>(Slot)> entrust;
    // As Deputies::Hold.
    std::function<Future<bool>(PanelId, Slot confirmed, std::vector<SeatEntry>)> hold;
    // TakeHeld has more to give.
    std::function<void()> on_held;
  };

  // The batch before the first was closed at `recorded_ts`, and the log is confirmed up to `slot`.
  HeldTail(const SequencerTuning& tuning, Slot slot, Timestamp recorded_ts, Handlers handlers)
      : tuning_(tuning),
        handlers_(std::move(handlers)),
        confirmed_(slot),
        recorded_ts_(recorded_ts),
        confirmed_ts_(recorded_ts) {}

  // `entries` are the batch's pieces, and `may_precede_record` is as it says itself.
  void Add(HeldBatch batch, std::vector<SeatEntry> entries, bool may_precede_record);
  // Whether a panel sits that may be given more.
  bool has_holders() const;
  // Gives the panel all that it lacks, if it may be given more.
  void Offer();

  // The next batch to confirm, if the panel holds it. It then counts as confirmed.
  std::optional<HeldBatch> TakeHeld();
  // The record at this slot has been confirmed, and with it each batch that ends there. If the
  // log is `backed_up`, the store works but falls behind, and batches go at its pace meanwhile.
  void OnRecorded(Slot slot, bool backed_up);

  // The last batch that ends at or before this slot.
  Timestamp ClosedBy(Slot slot) const;
  // Whether the record at this slot begins or continues a batch that has not been confirmed.
  bool IsUnconfirmedAt(Slot slot) const;
  Timestamp confirmed_ts() const { return confirmed_ts_; }
  Timestamp sealed_ts() const { return tail_.empty() ? recorded_ts_ : tail_.back().batch.closed; }
  // Of the batches that only the panel has confirmed.
  size_t held_bytes() const { return held_bytes_; }
  // When the oldest unconfirmed batch after the record at `slot` was sealed.
  std::optional<Instant> WaitingSince(Slot slot) const;

 private:
  struct Sealed {
    HeldBatch batch;
    std::vector<SeatEntry> entries;
    bool may_precede_record = false;
    Instant at;
  };

  Task<> AwaitHold(Future<bool> held, Timestamp closed);

  const SequencerTuning& tuning_;
  const Handlers handlers_;
  std::deque<Sealed> tail_;
  size_t bytes_ = 0;
  // So many of the tail, from the first on, are confirmed, and have been given to `holders_`.
  size_t held_ = 0;
  size_t offered_ = 0;
  size_t held_bytes_ = 0;
  bool backed_up_ = false;
  PanelId holders_;
  Slot confirmed_;
  Timestamp recorded_ts_;
  Timestamp confirmed_ts_;
  Timestamp synced_ts_;  // A whole panel has synced the batches up to this.
  TaskScope tasks_;
};

}  // namespace varve
