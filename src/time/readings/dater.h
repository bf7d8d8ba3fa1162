#pragma once

#include <array>
#include <deque>
#include <optional>

#include "layers/view.h"

namespace varve {

// Turns a leader's readings of other clocks into spans of the timeline (F9). A span's lower bounds
// come from readings before it, and its upper bounds from readings after it, so no freeze can hide
// in it. All leads here are over the steady clock. It does no I/O.
class Dater {
 public:
  // The new leader's clock says `now` at `now_at`, and the store's dates may be early by
  // `resolution`.
  Dater(ClusterTime now, Instant now_at, Duration resolution)
      : began_(now), began_at_(now_at), resolution_(resolution) {}

  // Takes over what earlier leaders left undated. Call it before Settle.
  void Inherit(UndatedBatches batches) { inherited_ = std::move(batches); }

  // These readings were taken after the cluster's clock had said `after`.
  void HearNodes(Lead lead, Timestamp after) { Hear(kNodes, lead, after); }
  // No span settles until the batch that follows it is wholly `confirmed`, as that at `after` is.
  void HearStore(Timestamp date, ClusterTime after, ClusterTime now, bool confirmed = true);
  // By about the last second's readings, which find the edges of whole seconds.
  Lead store_lead() const { return Known(kStore); }

  // Ends the span that began at `from`. Both witnesses must have been heard by now. The
  // first span must hold no commit, since it waits for only one reading of each.
  void Close(ClusterTime from, ClusterTime until, Duration leap);
  // Adds the spans that have all their evidence, or any at all if there is to be no `more`. True if
  // that is a new state.
  bool Settle(ClusterTime now, bool more, Timeline& timeline);

 private:
  enum Witness : uint8_t { kNodes, kStore };
  template <typename T>
  using Each = std::array<T, 2>;

  struct Open {
    Timeline::Span span;  // Without `date` and `store`.
    // It waits for a reading of the store's clock from after the one, and until the other. Both are
    // on the steady clock.
    Timestamp due_reading;
    Timestamp due_steady;
    Duration drift{};  // What the steady clock may have gained since `before`, beyond the usual.
    Each<Lead> before;
    Each<std::optional<Lead>> after;
  };

  void Hear(Witness witness, Lead lead, Timestamp after);
  Lead Known(Witness witness) const;
  Each<Lead> Between(Each<Lead> before, Each<Lead> after) const;
  std::deque<Timeline::Span> Inherited(const Timeline::Span& last, Each<Lead> after) const;

  const ClusterTime began_;
  const Instant began_at_;
  const Duration resolution_;
  UndatedBatches inherited_;
  std::deque<Open> open_;
  Each<std::optional<Lead>> last_reading_;
  // What was known when the last span was closed.
  std::optional<Each<Lead>> before_;
  Timestamp before_read_from_;  // By the steady clock.
  Timestamp store_heard_after_;
};

}  // namespace varve
