#include "session/read_point.h"

#include <algorithm>
#include <optional>

#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

// A leader that has thawed stamps with its old clock until it next compares clocks, or until the
// store answers. So the log may put a date in doubt up to this long after it has passed that date.
constexpr Duration kDateSettling = 1250ms;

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

Status CheckDate(Timestamp date, const ClusterState& state) {
  const bool disputed = date >= state.disputed_since.value_or(Timestamp::Max());
  const auto holds_date = [date](TimeSpan span) { return span.Contains(date); };
  if (!disputed && !holds_date(state.doubtful_dates) &&
      std::ranges::none_of(state.earlier_doubts, holds_date)) {
    return kOk;
  }
  const char* why = "was off the machines' clocks at that date";
  if (disputed) why = "is off the store's, or behind half of the machines' clocks";
  if (state.doubtful_dates.until == Timestamp::Max()) why = "is ahead of the machines' clocks";
  return MakeError(ErrorCode::kInvalid,
                   "the cluster's clock {}, so timestamp {} may not be the state at that date. "
                   "Give a timestamp",
                   why, date);
}

// An age is the distance between two readings of the clock, so it must have run evenly in between.
Status CheckAge(Timestamp ts, const View& view) {
  const ClusterState& state = *view.state;
  const Timestamp from = std::max(state.ages_from, state.disputed_since.value_or(Timestamp{}));
  if (ts >= from || ts < view.horizon()) return kOk;
  return MakeError(
      ErrorCode::kInvalid,
      "the cluster's clock {} at timestamp {}, so no age can be counted past that. "
      "Give a shorter age, or a timestamp",
      from == state.ages_from ? "stepped or lost time" : "fell out with the other clocks", from);
}

// What a View is known to be, for one request.
struct Currency {
  bool latest = false;
  bool recent = false;
  // No freeze can be hidden from its idea of the time.
  bool timed = false;
};

Currency Assess(const View& view, Instant arrived, Instant now, bool counts_freezes) {
  const Freshness& freshness = view.freshness;
  const bool proved = arrived < freshness.proved_at;
  const bool complete = arrived < freshness.complete_at;
  const bool in_touch = view.Lag(now) <= kMaxLag;
  if (counts_freezes || PLANTED_BUG("frozen_clock_trusted")) {
    return {.latest = proved || arrived < freshness.promise.until,
            .recent = in_touch && (complete || Elapsed(freshness.complete_at, now) <= kMaxLag),
            .timed = true};
  }
  return {.latest = proved, .recent = in_touch && complete, .timed = arrived < freshness.timed_at};
}

// Counts on from the later of two readings: what a leader last told, and the newest batch. The
// clock may have lost time between them, so the earlier one could make an age too young.
std::optional<Timestamp> ClockAt(Instant moment, const View& view, Currency currency, Instant now) {
  if (!currency.timed) return std::nullopt;
  const Freshness& freshness = view.freshness;
  // A reading may hide as much lost time as had passed since the View would have told of it.
  const auto is_sure = [&](Instant read_at) {
    return Elapsed(freshness.timed_at, read_at) <= kMaxLag;
  };
  if (const std::optional<ClusterTime>& told = freshness.clock;
      told && told->ts >= view.applied_ts() && !freshness.clock_unsure &&
      is_sure(freshness.clock_at) &&
      std::chrono::abs(told->gained - view.applied.gained) <= kClockTolerance) {
    return view.EstimateTime(std::max(moment, freshness.clock_at)).ts;
  }
  // After a fence alone, the newest batch is as old as the failover was long.
  if (!view.leader_has_written || !is_sure(freshness.clock_unsure ? now : view.applied_by)) {
    return std::nullopt;
  }
  return view.applied_ts() + Elapsed(view.applied_by, std::max(moment, view.applied_by));
}

}  // namespace

Result<Timestamp> ChooseTimestamp(ReadRequest& request, const View& view, Instant now,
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
    case When::Kind::kAgo:
      if (const std::optional<Timestamp> clock = ClockAt(request.turn_at, view, currency, now)) {
        // A clock that has moved on by more than the read has waited shows that the earlier one was
        // behind, as after a freeze.
        const Timestamp aged = *clock - request.when.ago;
        request.aged_ts = std::clamp(request.aged_ts, aged - Elapsed(request.turn_at, now), aged);
        const Duration queued = Elapsed(request.arrived, request.turn_at);
        ts = std::clamp(view.applied_ts(), request.aged_ts - queued, request.aged_ts);
        RETURN_IF_ERROR(CheckAge(request.aged_ts, view));
        break;
      }
      return WaitOrRefuse(request, view, freshness.fresh_at, now);
    case When::Kind::kAt:
      if (request.when.is_date) RETURN_IF_ERROR(CheckDate(ts, *view.state));
      break;
  }
  if (ts <= view.applied_ts()) {
    if (!request.when.is_date) return ts;
    // Time counts as well as records, since a date must not need a leader.
    const Duration past = view.applied_ts() - ts + Elapsed(view.applied_by, now);
    if (past >= kDateSettling) return ts;
    request.settled_at = std::min(request.settled_at, now + (kDateSettling - past));
    if (now < request.settled_at) return NotYet();
    return ts;
  }
  // A View that is older than the request may lack a step of the clock. An age is never ahead.
  if (request.when.kind == When::Kind::kAt && currency.latest) {
    const Timestamp clock = view.EstimateTime(now).ts;
    if (ts > clock + kMaxFuture) return TooNew(ts, clock);
  }
  return WaitOrRefuse(request, view, freshness.fresh_at, now);
}

}  // namespace varve
