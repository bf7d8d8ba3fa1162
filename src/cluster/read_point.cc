#include "cluster/read_point.h"

#include <algorithm>

#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

// Short enough to need no allocation: most LATEST reads meet it once.
Error NotYet() { return {ErrorCode::kNotYet, "not yet"}; }

// Waits while the node has been in touch within kMaxLag, and refuses after that.
Error WaitOrRefuse(const ReadRequest& request, const View& view, Instant in_touch_at, Instant now) {
  if (view.damage) return *view.damage;
  const Duration lag = Elapsed(std::max(in_touch_at, request.node_started), now);
  if (lag <= kMaxLag) return NotYet();
  PROBE("read.lagging");
  return MakeError(ErrorCode::kLagging,
                   "this node has not been current with a leader for {} ms, and the limit is {} "
                   "ms. Try another node, or an older timestamp",
                   lag / 1ms, kMaxLag / 1ms);
}

}  // namespace

Result<Timestamp> ChooseTimestamp(ReadRequest& request, const View& view, Instant now) {
  const Freshness& freshness = view.freshness;
  const bool is_latest = now < freshness.lease_until ||
                         request.arrived < std::max(freshness.vouched_at, freshness.lull_until);
  Timestamp ts = request.when.ts;
  switch (request.when.kind) {
    case When::Kind::kLatest:
      if (is_latest) return view.applied_ts();
      return WaitOrRefuse(request, view, freshness.vouched_at, now);
    case When::Kind::kRecent:
      if (view.Lag(now) <= kMaxLag || PLANTED_BUG("lag_ignored")) return view.applied_ts();
      return WaitOrRefuse(request, view, freshness.fresh_at, now);
    case When::Kind::kAgo:
      if (!freshness.clock && view.Lag(now) > kMaxLag) {
        return WaitOrRefuse(request, view, freshness.fresh_at, now);
      }
      ts = view.EstimateTime(std::max(request.arrived, freshness.clock_at)).ts - request.when.ago;
      ts = request.aged_ts = std::min(request.aged_ts, ts);
      break;
    case When::Kind::kAt:
      break;
  }
  if (ts <= view.applied_ts()) return ts;
  // A View that is older than the request may lack a step of the clock.
  if (const Timestamp clock = view.EstimateTime(now).ts; ts > clock + kMaxFuture && is_latest) {
    return TooNew(ts, clock);
  }
  return WaitOrRefuse(request, view, freshness.fresh_at, now);
}

}  // namespace varve
