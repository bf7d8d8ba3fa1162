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
  if (command.ts < state.horizon) {
    REACHED("pins.too_old");
    return TooOld(command.ts, state.horizon);
  }
  if (command.ts > now.ts + kMaxFuture) return TooNew(command.ts, now.ts);
  DropExpired(now, state);
  if (state.pins.size() >= kMaxPins) {
    return MakeError(
        ErrorCode::kOverloaded,
        "the cluster already has {} pins, which is the limit. UNPIN one, or wait for one to expire",
        kMaxPins);
  }
  state.pins.push_back({now.ts.value, command.ts, now.steady() + command.lifetime});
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

void AdvanceHorizons(ClusterTime now, ClusterState& state) {
  DropExpired(now, state);
  Timestamp horizon = now.ts - state.settings.retention;
  if (horizon >= state.last_step_ts) {
    for (const Pin& pin : state.pins) {
      if (!PLANTED_BUG("pin_ignored")) horizon = std::min(horizon, pin.ts);
    }
    state.horizon = std::max(state.horizon, horizon);
  }
  if (const Timestamp oldest = now.ts - kTokenLifetime; oldest >= state.last_step_ts) {
    state.token_horizon = std::max(state.token_horizon, oldest);
  }
}

}  // namespace varve
