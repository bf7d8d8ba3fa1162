#include "time/read_point.h"

#include <algorithm>

#include "base/hooks.h"
#include "base/limits.h"
#include "time/age.h"

namespace varve {
namespace {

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

}  // namespace

bool LacksOwnDate(const ReadRequest& request, const View& view) {
  const auto& own = view.own_date;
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
                                 request.when.ts < StoreDateFor(view, now) + 1s;
    if (!is_date || !may_have_passed) return TooNew(ts, clock);
  }
  // A date that the log has passed needs only the next batches, and not that the node be current.
  const Instant grown_at = ts <= view.applied_ts() ? view.applied_by : kLongAgo;
  return WaitOrRefuse(request, view, std::max(freshness.fresh_at, grown_at), now);
}

}  // namespace varve
