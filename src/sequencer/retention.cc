#include "sequencer/retention.h"

#include <algorithm>
#include <ranges>

#include "base/hooks.h"
#include "base/limits.h"
#include "layers/check_format.h"
#include "layers/view.h"

namespace varve {
namespace {

// A leader that closes no batch for this long has been paused, or its store stalled, since the
// last.
constexpr Duration kLongestSilence = 1s;

void DropExpired(ClusterTime now, ClusterState& state) {
  std::erase_if(state.pins, [&](const Pin& pin) { return pin.steady_expiry <= now.steady(); });
}

// How far back the steady clock must go to cover `time` in which leaders wrote the log.
Duration WithStandstills(Duration time, ClusterTime now, const ClusterState& state) {
  for (const TimeSpan standstill : state.standstills | std::views::reverse) {
    if (now.steady() - time < standstill.until) time += standstill.until - standstill.from;
  }
  return time;
}

void Discount(TimeSpan standstill, ClusterState& state) {
  for (Pin& pin : state.pins) {
    if (pin.steady_expiry <= standstill.from) continue;
    pin.steady_expiry = pin.steady_expiry + (standstill.until - standstill.from);
  }
  std::vector<TimeSpan>& all = state.standstills;
  if (!all.empty() && all.back().until >= standstill.from) {
    all.back().until = std::max(all.back().until, standstill.until);
    return;
  }
  if (all.size() == kMostStandstills) {
    // The oldest moves up to the next, which can only keep history for longer.
    all[1].from = all[1].from - (all[0].until - all[0].from);
    all.erase(all.begin());
  }
  all.push_back(standstill);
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

Status Apply(const MoveCursor& command, ClusterTime now, ClusterState& state) {
  RETURN_IF_ERROR(RequireFormat4(state.format, "a cursor"));
  RETURN_IF_ERROR(CheckCursorName(command.name));
  std::vector<FeedCursor>& cursors = state.cursors;
  const auto place = std::ranges::lower_bound(cursors, command.name, {}, &FeedCursor::name);
  const bool exists = place != cursors.end() && place->name == command.name;
  if (!command.ts) {
    if (exists) cursors.erase(place);
    return kOk;
  }
  RETURN_IF_ERROR(CheckRetained(*command.ts, state));
  if (*command.ts > now.ts + kMaxFuture) return TooNew(*command.ts, now.ts);
  if (exists) {
    place->ts = *command.ts;
  } else if (cursors.size() < kMaxCursors) {
    cursors.insert(place, {command.name, *command.ts});
  } else {
    return MakeError(ErrorCode::kInvalid,
                     "the cluster already has {} cursors, which is the limit. CURSOR DEL one",
                     kMaxCursors);
  }
  return kOk;
}

void BeginReign(Reign reign, Timestamp now, ClusterState& state) {
  std::vector<Reign>& reigns = state.reigns;
  if (reigns.size() == kReignsRemembered) reigns.erase(reigns.begin());
  reigns.push_back(reign);
  TimeSpan& lost = state.lost_history;
  if (lost.until >= reign.after_ts) lost.until = now;
}

bool StandstillWatch::DiscountUntil(ClusterTime now, ClusterState& state) {
  if (now.steady() <= ran_until_ + (ran_a_batch_ ? kLongestSilence : 0s)) return false;
  Discount({std::exchange(ran_until_, now.steady()), now.steady()}, state);
  ran_a_batch_ = false;
  return true;
}

bool StandstillWatch::OnBatchClosed(ClusterTime now, ClusterState& state) {
  const bool changed = DiscountUntil(now, state);
  ran_until_ = now.steady();
  ran_a_batch_ = true;
  return changed;
}

void AdvanceHorizons(ClusterTime now, ClusterState& state) {
  DropExpired(now, state);
  const Duration kept = WithStandstills(state.settings.retention, now, state);
  const Duration tokens_kept = WithStandstills(kTokenLifetime, now, state);
  const Duration cursors_kept =
      state.cursors.empty() ? 0s : WithStandstills(state.settings.cursor_retention, now, state);
  std::erase_if(state.standstills, [&](TimeSpan old) {
    return old.until <= now.steady() - std::max({kept, tokens_kept, cursors_kept});
  });
  // What an age leaves out is kept for as much longer.
  Timestamp horizon = state.timeline.Outlived(kept, now);
  if (const auto blurred = state.calendar.BlurredFrom(horizon); blurred > horizon - kMaxLag) {
    horizon = blurred.value() - 1us;
  }
  horizon = state.calendar.InEffectAt(horizon, state.timeline.dated_ts());
  for (const Pin& pin : state.pins) {
    if (!PLANTED_BUG("pin_ignored")) horizon = std::min(horizon, pin.ts);
  }
  // One that has fallen behind stays, so that its consumer is told TOOOLD and skips nothing
  // unawares.
  for (const FeedCursor& cursor : state.cursors) {
    if (cursor.ts >= horizon || !CheckRetained(cursor.ts, state).ok()) continue;
    if (cursor.ts < state.timeline.Outlived(cursors_kept, now)) {
      REACHED("cursors.left_behind");
    } else if (!PLANTED_BUG("feed_cursor_ignored")) {
      horizon = cursor.ts;
    }
  }
  horizon = std::max(state.horizon, horizon);  // An upgrade can leave it in the lost span.
  if (state.lost_history.Contains(horizon)) horizon = std::min(state.lost_history.until, now.ts);
  for (const TimeSpan& lost : state.lost_tails) {
    if (lost.Contains(horizon)) horizon = std::min(lost.until, now.ts);
  }
  state.horizon = std::max(state.horizon, horizon);
  std::erase_if(state.lost_tails, [&](TimeSpan lost) { return lost.until <= state.horizon; });
  state.token_horizon = std::max(state.token_horizon, state.timeline.Outlived(tokens_kept, now));
  state.timeline.Forget(std::min(state.horizon, state.token_horizon));
  state.calendar.Forget(state.horizon);
}

}  // namespace varve
