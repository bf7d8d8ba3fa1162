#include "sequencer/retention.h"

#include <algorithm>

#include "base/hooks.h"
#include "base/limits.h"
#include "layers/view.h"

namespace varve {
namespace {

void DropExpired(ClusterTime now, ClusterState& state) {
  std::erase_if(state.pins, [&](const Pin& pin) { return pin.steady_expiry <= now.steady(); });
}

}  // namespace

Status Apply(const AddPin& command, ClusterTime now, ClusterState& state) {
  const Timestamp ts = command.ts == AddPin::kNow ? now.ts : command.ts;
  if (const Status retained = CheckRetained(ts, state); !retained.ok()) {
    REACHED("pins.too_old");
    return retained.error();
  }
  if (ts > now.ts + kMaxFuture) return TooNew(ts, now.ts);
  DropExpired(now, state);
  Pin pin{command.id != 0 ? command.id : now.ts.value, ts, now.steady() + command.lifetime};
  // Its client may have the reply to either copy, so the pin must keep what each was promised.
  if (const auto copy = std::ranges::find(state.pins, pin.id, &Pin::id); copy != state.pins.end()) {
    pin.ts = std::min(pin.ts, copy->ts);
    pin.steady_expiry = std::max(pin.steady_expiry, copy->steady_expiry);
    state.pins.erase(copy);
  }
  if (state.pins.size() >= kMaxPins) {
    return MakeError(
        ErrorCode::kOverloaded,
        "the cluster already has {} pins, which is the limit. UNPIN one, or wait for one to expire",
        kMaxPins);
  }
  state.pins.push_back(pin);
  return kOk;
}

Status Apply(const RenewPin& command, ClusterTime now, ClusterState& state) {
  DropExpired(now, state);
  const auto pin = std::ranges::find(state.pins, command.id, &Pin::id);
  if (pin == state.pins.end()) {
    return MakeError(ErrorCode::kNoPin,
                     "pin {} has expired, or never existed. PIN its timestamp again", command.id);
  }
  pin->steady_expiry = now.steady() + command.lifetime;
  return kOk;
}

Status Apply(const RemovePin& command, ClusterTime /*now*/, ClusterState& state) {
  std::erase_if(state.pins, [&](const Pin& pin) { return pin.id == command.id; });
  return kOk;
}

void BeginReign(Reign reign, Timestamp now, ClusterState& state) {
  std::vector<Reign>& reigns = state.reigns;
  if (reigns.size() == kReignsRemembered) reigns.erase(reigns.begin());
  reigns.push_back(reign);
  TimeSpan& lost = state.lost_history;
  if (lost.until >= reign.after_ts) lost.until = now;
}

void AdvanceHorizons(ClusterTime now, ClusterState& state) {
  DropExpired(now, state);
  Timestamp horizon = state.timeline.Outlived(state.settings.retention, now);
  for (const Pin& pin : state.pins) {
    if (!PLANTED_BUG("pin_ignored")) horizon = std::min(horizon, pin.ts);
  }
  horizon = std::max(state.horizon, horizon);  // An upgrade can leave it in the lost span.
  if (state.lost_history.Contains(horizon)) horizon = std::min(state.lost_history.until, now.ts);
  state.horizon = std::max(state.horizon, horizon);
  state.token_horizon = std::max(state.token_horizon, state.timeline.Outlived(kTokenLifetime, now));
  state.timeline.Forget(std::min(state.horizon, state.token_horizon));
}

}  // namespace varve
