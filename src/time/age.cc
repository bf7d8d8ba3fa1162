#include "time/age.h"

#include <algorithm>
#include <optional>

#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

// An age that the clocks leave in doubt waits this long for a leader's next readings of them.
constexpr Duration kDoubtPatience = 2500ms;

Error Blurred() {
  return {ErrorCode::kInvalid,
          "the log does not show whether a write had taken effect that long ago, as in a failover. "
          "Give another age, or a timestamp"};
}

// Takes from `ts` the commits that had not surely taken effect when the clock said it. `at_age`
// reads the age again, at or below a timestamp.
Result<Timestamp> InEffectAt(Timestamp ts, const View& view, const auto& at_age) {
  const Calendar& calendar = view.state->calendar;
  // Releases up to 0.3.0 did not log which writes were late.
  if (calendar.lines.empty()) return NotYet();
  if (ts < calendar.lines.front().from) return Blurred();
  // Before `ts` moves, or it could fall within an earlier batch's hold, which has ended.
  const Timestamp held_back = calendar.InEffectAt(ts, view.dated_ts);
  if (const std::optional<Timestamp> blurred = calendar.BlurredFrom(ts)) {
    // Those commits may have been acknowledged, so they can be left out only for kMaxLag.
    const Result<Timestamp> earlier = at_age(*blurred - 1us);
    if (earlier.Is(ErrorCode::kInvalid)) return Blurred();
    ASSIGN_OR_RETURN(ts, earlier);
    REACHED("read.leaves_out_write_in_doubt");
  }
  std::optional<Timestamp> in_effect = std::min(ts, held_back);
  if (in_effect == ts) in_effect = view.late.InEffectAt(ts, view.dated_ts);
  if (!in_effect) return NotYet();
  if (*in_effect < ts) REACHED("read.leaves_out_late_write");
  return *in_effect;
}

}  // namespace

// A leader gives no date while its log lacks a freeze that it knows of, and then none will do.
Timestamp StoreDateFor(const View& view, Instant moment) {
  const Freshness& freshness = view.freshness;
  const auto& own = view.own_date;
  if (!own || own->asked_at == kLongAgo || freshness.store_date == Timestamp{})
    return freshness.StoreDateAt(moment);
  return own->date + Elapsed(own->asked_at, std::max(moment, own->asked_at));
}

Result<Timestamp> AtAge(const ReadRequest& request, const View& view, Instant now) {
  if (!LeaderHasWritten(view) || LacksOwnDate(request, view)) return NotYet();
  const Instant moment = std::max(request.arrived, view.applied_by);
  ClusterTime time = view.applied;
  time.ts = time.ts + Elapsed(view.applied_by, moment);
  // Another node's clock may have stood still after a word that is older than that batch.
  if (const auto told =
          view.WritersTime(view.leading ? Timestamp{} : view.applied_ts(), request.arrived)) {
    // Without what it has gained since, which may be a step that the timeline lacks.
    time.ts = std::max(time.ts, told->steady() + time.gained);
  }
  const ClusterState& state = *view.state;
  const auto at_age = [&](Timestamp newest) {
    return state.timeline.AtAge(request.when.ago, time, StoreDateFor(view, moment), view.dated_ts,
                                newest);
  };
  Result<Timestamp> ts = at_age(Timestamp::Max());
  // A new leader first logs the time with no leader, and then what the other nodes' clocks say.
  const Timestamp plain = time.ts - request.when.ago;
  const bool dated_nothing = !state.reigns.empty() && view.dated_ts <= state.reigns.back().after_ts;
  if (dated_nothing && (!ts.ok() || *ts < plain - kClockTolerance)) return NotYet();
  if (ts.ok() && *ts <= view.applied_ts() && CheckRetained(*ts, state).ok()) {
    return InEffectAt(*ts, view, at_age);
  }
  if (!ts.Is(ErrorCode::kInvalid)) return ts;
  if (view.dated_ts < state.timeline.stepped.ts && !state.timeline.spans.back().HasDates() &&
      now < request.arrived + kDoubtPatience) {
    return NotYet();
  }
  if (plain < view.horizon()) return plain;
  // The timeline's bounds on a write in doubt are as wide as the doubt, whatever the clocks did.
  const auto is_in_doubt = [&](Duration earlier) {
    return state.calendar.BlurredFrom(plain - earlier).has_value();
  };
  return is_in_doubt(0s) || is_in_doubt(2 * kClockTolerance) ? Blurred() : ts;
}

}  // namespace varve
