// When timestamps were made. They only order commits, so dates, ages and retention ask here (F9).
#pragma once

#include <algorithm>
#include <vector>

#include "base/optional_fields.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

// Machines' clocks are compared no more finely than this.
inline constexpr Duration kClockGrain = 10ms;
// Two nodes' monotonic clocks may differ in rate by up to one part in this many (F2).
inline constexpr int kDriftDivisor = 20;
// The steady clock may gain one part in this many on a wall clock, so a reading from another time
// bounds a span less tightly.
inline constexpr int kGainDivisor = 100;
// The cluster's clock is slewed by at most one part in this many.
inline constexpr int kSlewDivisor = 200;

// A reading of the cluster's clock.
struct ClusterTime {
  Timestamp ts;
  // All that the clock has ever gained on real time by stepping and slewing.
  Duration gained{};

  // The steady clock never runs faster than real time.
  Timestamp steady() const { return ts - gained; }
};

// Bounds on how far one clock is ahead of another.
struct Lead {
  friend bool operator==(const Lead&, const Lead&) = default;
  friend Lead operator+(Lead a, Lead b) { return {a.least + b.least, a.most + b.most}; }
  friend Lead Hull(Lead a, Lead b) {
    return {std::min(a.least, b.least), std::max(a.most, b.most)};
  }
  Duration width() const { return most - least; }

  Duration least{};
  Duration most{};
};

inline constexpr Lead kUnknownLead{-24h * 365 * 1000, 24h * 365 * 1000};

// The evidence that leaders have logged. It holds up to a `dated_ts`, which each batch gives, so
// that a steady run of the clock needs no new state.
struct Timeline {
  // How far other clocks were ahead of each timestamp in [from, until] when it was made. Nothing
  // was committed between one span and the next.
  struct Span {
    friend bool operator==(const Span&, const Span&) = default;
    bool HasDates() const;

    Timestamp from;
    Timestamp until;
    // Most nodes' wall clocks, widened to cover the store's where that contradicts them.
    Lead date;
    Lead store;
    Lead steady;
    // Time that wall clocks counted in the span or at its end, and the running leader did not.
    // It stops at kMaxLag, which no age can cross.
    Duration leap{};
    OptionalFields optional_fields;
  };

  // More are merged, which only widens their bounds.
  static constexpr size_t kMostSpans = 64;

  // Takes evidence for timestamps after all earlier ones. False if only `dated_ts` has changed.
  bool Add(Span span);
  Timestamp dated_ts() const { return spans.back().until; }
  // Every clock has been set back since this, so none of its readings until then can be trusted.
  Timestamp belied_ts() const;

  // About how far the log must be dated before `date` can be read.
  Timestamp Estimate(Timestamp date) const;
  // These two hold if either the store's clock or most nodes' were right.
  // The newest timestamp with no commit from after `date`.
  Timestamp MadeBy(Timestamp date) const;
  // Whether every commit above `ts` is certainly from after `date`.
  bool LacksNothing(Timestamp ts, Timestamp date) const;

  // The newest timestamp that is certainly `age` old, once the cluster's clock has reached `now`,
  // and the store's says `store_date`, in whole seconds or better. If it may be over kMaxLag older,
  // fails with kInvalid, or with kNotYet if the store's date shows something that is not logged
  // yet. It is never above `newest`.
  Result<Timestamp> AtAge(Duration age, ClusterTime now, Timestamp store_date, Timestamp dated_ts,
                          Timestamp newest = Timestamp::Max()) const;

  // The newest timestamp since which leaders have run for `time`. No wall clock can hurry it.
  Timestamp Outlived(Duration time, ClusterTime now) const;

  // Drops what is below the horizon.
  void Forget(Timestamp horizon);

  std::vector<Span> spans{1};  // Oldest first, and never empty.
  // The clock has only been slewed since it said this.
  ClusterTime stepped;
};

// Drops the spans or lines before the one that `horizon` lies in.
template <typename Piece>
void ForgetBelow(std::vector<Piece>& pieces, Timestamp horizon) {
  const auto later = std::ranges::upper_bound(pieces, horizon, {}, &Piece::from);
  if (later != pieces.begin()) pieces.erase(pieces.begin(), later - 1);
}

// A store that lists such a date has probably cut its fraction off.
inline bool IsWholeSecond(Timestamp date) { return date.value % (1s / 1us) == 0; }

// Short enough to need no allocation: most LATEST reads meet it once.
inline Error NotYet() { return {ErrorCode::kNotYet, "not yet"}; }
// The error for a date at which the clocks disagree.
Error Undated();

}  // namespace varve
