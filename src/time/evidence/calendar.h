// The date at which each commit took effect, wherever the clocks agreed (F9).
#pragma once

#include <optional>
#include <vector>

#include "time/evidence/timeline.h"

namespace varve {

// A date may show a commit that was under way then, if it took effect within this long.
inline constexpr Duration kLongestUnderWay = 500ms;

// A leader's reading of its wall clock for one batch.
struct Stamping {
  // The batch's commits lie in [first, last). With none, the two are equal.
  Timestamp first;
  Timestamp last;
  // Of the wall clock over `last`.
  Duration lead{};
};

// A leader's word that it confirmed a batch over kLongestUnderWay after the close.
struct LateConfirmation {
  Timestamp last;    // As in its Stamping.
  Duration delay{};  // Zero if a freeze may have made it late, and no Stamping shows that.
};

// What is known of one batch. A date is exact if it shows the batch from any moment between the two
// bounds, which are leads over `last`. If they cross, the dates between them are in doubt.
struct BatchDates {
  Timestamp first;
  Timestamp last;
  Duration sent_by{};
  Duration acknowledged_after{};
  // The clocks disagreed, so the bounds give only the time between them.
  bool disputed = false;
  Duration blur{};  // As in a line.
  // How long its confirmation took on the monotonic clock. A leap of the wall clock moves one bound
  // and not the other, so that they no longer show it.
  Duration awaited{};
};

// Straight lines that pass between the bounds of every batch up to the log's `dated_ts`. While the
// last line does, the state needs no change.
struct Calendar {
  // Commits up to `anchor` took effect at `anchor + lead`, and later ones along the line.
  struct Line {
    // Says only that nothing was committed from `ts` until the next line.
    static Line Quiet(Timestamp ts) { return {ts, ts, ts, {}, 0, {}, {}, /*disputed=*/true}; }
    // It is placed to suit later batches too.
    static Line Through(const BatchDates& batch);
    bool IsQuiet() const { return disputed && from == until; }
    Timestamp DateOf(Timestamp ts) const;

    // Nothing was committed between one line and the next.
    Timestamp from;
    Timestamp anchor;
    Timestamp until;
    Duration lead{};
    int64_t gain_ppm = 0;  // Of the lead.
    // Each commit may have been acknowledged this much earlier.
    Duration doubt{};
    // How late its first batch took effect, if by over kLongestUnderWay. Unless the line is
    // disputed, all its later ones were as late.
    Duration held{};
    // It says only where commits lie, and the timeline bounds their dates.
    bool disputed = false;
    OptionalFields optional_fields;
    // Its batches may have been late. They had all taken effect this long after `until`, and no
    // more is known of when: their leader never logged it, or the line stands for several.
    Duration blur{};
  };

  // Beyond this, the closest old ones are joined, and the dates that they cover are refused. So
  // are the ages, if a batch in them was late.
  static constexpr size_t kMostLines = 512;

  // Takes a batch after all earlier ones. False if the last line only reaches further.
  bool Add(const BatchDates& batch);
  // Takes what `line` covers after the last line.
  void Append(Line line);
  // Makes the last line reach `dated_ts`, as it does without saying so in a logged state.
  void Extend(Timestamp dated_ts);

  // A timestamp with just the commits that had taken effect at `date`. Fails with kInvalid if any
  // is in doubt. A result above `dated_ts` is an estimate, to wait for.
  Result<Timestamp> AtDate(Timestamp date, const Timeline& timeline, Timestamp horizon,
                           Timestamp dated_ts) const;

  // The newest timestamp whose commits had taken effect when the cluster's clock said `ts`. It
  // knows of no late commit above `dated_ts`, or in a blur.
  Timestamp InEffectAt(Timestamp ts, Timestamp dated_ts) const;
  // Where the last of a line's late batches ends.
  Timestamp LateUntil(const Line& line, Timestamp dated_ts) const;

  // The oldest commit of which a blur hides whether it had taken effect when the clock said `ts`.
  std::optional<Timestamp> BlurredFrom(Timestamp ts) const;

  // Drops what is below the horizon.
  void Forget(Timestamp horizon);

  std::vector<Line> lines;  // Oldest first.
  // In a cut: the batches after `dated_ts`, by the leader's clock alone.
  std::vector<Line> unchecked;
};

}  // namespace varve
