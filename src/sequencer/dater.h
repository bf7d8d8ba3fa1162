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
  // Takes over the commits that the last leader left undated. The new leader's clock says `now` at
  // `now_at`, and the store's dates may be early by `resolution`.
  Dater(const View& view, ClusterTime now, Instant now_at, Duration resolution);

  // Whether it waits to hear when the store says that the last leader's last record was made.
  bool wants_last_record() const { return wants_last_record_; }
  void OnLastRecord(std::optional<Timestamp> made);

  // These readings were taken after the cluster's clock had said `after`.
  void HearNodes(Lead lead, Timestamp after) { Hear(kNodes, lead, after); }
  void HearStore(Timestamp date, ClusterTime after, ClusterTime now);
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

  // When a span has had all the readings that it waits for.
  struct Due {
    Timestamp store_heard_after;
    Timestamp steady;
  };
  struct Open {
    Timeline::Span span;  // Without `date` and `store`.
    Due due;
    Each<Lead> before;
    Each<std::optional<Lead>> after;
    // Time since its end that the steady clock is known to have missed, less what it may have
    // gained.
    Duration missed{};
  };

  void Hear(Witness witness, Lead lead, Timestamp after);
  Lead Known(Witness witness) const;
  Timeline::Span Dated(const Open& open, Lead nodes, Lead store) const;

  const Duration resolution_;
  const ClusterTime inherited_;
  bool wants_last_record_ = false;
  // The most by which the store's clock led when the last leader closed its last batch.
  std::optional<Duration> last_record_lead_;
  std::deque<Open> open_;
  Each<std::optional<Lead>> last_reading_;
  // What was known when the last span was closed.
  std::optional<Each<Lead>> before_;
  Timestamp store_heard_after_;
};

}  // namespace varve
