#include "session/read_point.h"

#include <algorithm>
#include <optional>

#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

// An age that the clocks leave in doubt waits this long for a leader's next readings of them.
constexpr Duration kDoubtPatience = 2500ms;

// Waits while the node has been in touch within kMaxLag, and refuses after that.
Error WaitOrRefuse(const ReadRequest& request, const View& view, Instant in_touch_at, Instant now) {
  if (view.damage) return *view.damage;
  const Duration lag = Elapsed(std::max(in_touch_at, request.node_started), now);
  if (lag <= kMaxLag) return NotYet();
  REACHED("read.lagging");
  return MakeError(ErrorCode::kLagging,
                   "this node has not been current with a leader for {} ms, and the limit is {} "
                   "ms. Try another node, or an older timestamp",
                   lag / 1ms, kMaxLag / 1ms);
}

// What a View is known to be, for one request.
struct Currency {
  bool latest = false;
  bool recent = false;
  // No freeze can be hidden from its idea of the store's date.
  bool timed = false;
};

// The end of the log says nothing of a record that is on its way, whose writes count as
// acknowledged at their deadlines. But those are later than the newest batch (F13).
bool IsYoung(const View& view, Instant arrived) {
  if (PLANTED_BUG("end_of_log_settles_writes")) return true;
  const Freshness& freshness = view.freshness;
  if (freshness.store_date == Timestamp{}) return false;
  const Timestamp closed = view.applied_ts() + view.state->timeline.spans.back().store.least;
  const Duration age = std::max(freshness.StoreDateAt(arrived) - closed,
                                view.EstimateTime(arrived).steady() - view.applied.steady());
  // The store's dates may be whole seconds, which a client allows for.
  return age <= kMaxLag + kDeadlineSlack / 2;
}

Currency Assess(const View& view, Instant arrived, Instant now, bool counts_freezes) {
  const Freshness& freshness = view.freshness;
  const bool proved = arrived < freshness.proved_at;
  const bool complete = arrived < freshness.complete_at;
  const bool in_touch = view.Lag(now) <= kMaxLag;
  if (counts_freezes || PLANTED_BUG("frozen_clock_trusted")) {
    return {.latest = proved || arrived < freshness.promise.until,
            .recent = in_touch && (complete || Elapsed(freshness.complete_at, now) <= kMaxLag) &&
                      (Elapsed(freshness.proved_at, arrived) <= kMaxLag || IsYoung(view, arrived)),
            .timed = freshness.fresh_at != kLongAgo};
  }
  return {.latest = proved,
          .recent = in_touch && complete && (proved || IsYoung(view, arrived)),
          .timed = in_touch && complete};
}

// Until then, the newest batch is as old as the failover was long.
bool LeaderHasWritten(const View& view) { return view.last_batch.epoch == view.leadership->epoch; }

// A leader gives no date while its log lacks a freeze that it knows of, and then none will do.
Timestamp StoreDateFor(const Freshness& freshness, Instant moment) {
  const auto& own = freshness.own_date;
  if (!own || own->asked_at == kLongAgo || freshness.store_date == Timestamp{})
    return freshness.StoreDateAt(moment);
  return own->date + Elapsed(own->asked_at, std::max(moment, own->asked_at));
}

Error Blurred() {
  return {ErrorCode::kInvalid,
          "the log does not show whether a write had taken effect that long ago, as in a failover. "
          "Give another age, or a timestamp"};
}

// An age counts from the read's arrival, or from the newest batch if that is later, so that it
// never chases the clock.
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
    return state.timeline.AtAge(request.when.ago, time, StoreDateFor(view.freshness, moment),
                                view.dated_ts, newest);
  };
  Result<Timestamp> ts = at_age(Timestamp::Max());
  // A new leader first logs the time with no leader, and then what the other nodes' clocks say.
  const Timestamp plain = time.ts - request.when.ago;
  const bool dated_nothing = !state.reigns.empty() && view.dated_ts <= state.reigns.back().after_ts;
  if (dated_nothing && (!ts.ok() || *ts < plain - kClockTolerance)) return NotYet();
  if (ts.ok() && *ts <= view.applied_ts() && CheckRetained(*ts, state).ok()) {
    // Releases up to 0.3.0 did not log which writes were late.
    if (state.calendar.lines.empty()) return NotYet();
    if (*ts < state.calendar.lines.front().from) return Blurred();
    if (const std::optional<Timestamp> blurred = state.calendar.BlurredFrom(*ts)) {
      // Those commits may have been acknowledged, so they can be left out only for kMaxLag.
      ts = at_age(*blurred - 1us);
      if (ts.Is(ErrorCode::kInvalid)) return Blurred();
      RETURN_IF_ERROR(ts);
      REACHED("read.leaves_out_write_in_doubt");
    }
    std::optional<Timestamp> in_effect = state.calendar.InEffectAt(*ts, view.dated_ts);
    if (in_effect == *ts) in_effect = view.late.InEffectAt(*ts, view.dated_ts);
    if (!in_effect) return NotYet();
    if (*in_effect < *ts) REACHED("read.leaves_out_late_write");
    return *in_effect;
  }
  if (!ts.Is(ErrorCode::kInvalid)) return ts;
  if (view.dated_ts < state.timeline.stepped.ts && !state.timeline.spans.back().HasDates() &&
      now < request.arrived + kDoubtPatience) {
    return NotYet();
  }
  return plain < view.horizon() ? plain : ts;
}

}  // namespace

bool LacksOwnDate(const ReadRequest& request, const View& view) {
  const auto& own = view.freshness.own_date;
  const bool needs_date = request.when.kind == When::Kind::kAgo || request.when.is_date;
  return needs_date && own && own->asked_at <= request.arrived &&
         !PLANTED_BUG("age_dated_by_deputies");
}

Result<Timestamp> ChooseTimestamp(const ReadRequest& request, const View& view, Instant now,
                                  bool counts_freezes) {
  const Freshness& freshness = view.freshness;
  const Currency currency = Assess(view, request.arrived, now, counts_freezes);
  Timestamp ts = request.when.ts;
  switch (request.when.kind) {
    case When::Kind::kLatest:
      if (currency.latest) return view.applied_ts();
      return WaitOrRefuse(request, view, freshness.vouched_at, now);
    case When::Kind::kRecent:
      if (currency.recent || PLANTED_BUG("lag_ignored")) return view.applied_ts();
      return WaitOrRefuse(request, view, freshness.fresh_at, now);
    case When::Kind::kAgo: {
      Result<Timestamp> aged = currency.timed ? AtAge(request, view, now) : NotYet();
      if (aged.ok() ? *aged <= view.applied_ts() : !aged.Is(ErrorCode::kNotYet)) return aged;
      return WaitOrRefuse(request, view, freshness.fresh_at, now);
    }
    case When::Kind::kAt:
      break;
  }
  const bool is_date = request.when.is_date;
  if (is_date) {
    ASSIGN_OR_RETURN(ts, view.AtDate(ts));
  }
  if (ts <= (is_date ? view.dated_ts : view.applied_ts())) return ts;
  // A View that is older than the request, or has no batch by its leader, may lack a step of the
  // clock.
  if (const Timestamp clock = view.EstimateTime(now).ts;
      currency.latest && LeaderHasWritten(view) && ts > clock + kMaxFuture) {
    if (is_date && !view.state->timeline.spans.back().HasDates()) return Undated();
    // After a freeze that the log lacks, only the store's clock shows that a date has passed.
    const bool may_have_passed = freshness.store_date == Timestamp{} ||
                                 LacksOwnDate(request, view) ||
                                 request.when.ts < StoreDateFor(freshness, now) + 1s;
    if (!is_date || !may_have_passed) return TooNew(ts, clock);
  }
  // A date that the log has passed needs only the next batches, and not that the node be current.
  const Instant grown_at = ts <= view.applied_ts() ? view.applied_by : kLongAgo;
  return WaitOrRefuse(request, view, std::max(freshness.fresh_at, grown_at), now);
}

}  // namespace varve
