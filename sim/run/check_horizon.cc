#include <algorithm>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

// What a span of the cluster's clock lasts at the least: it may drift by 1% and slew by 0.5%.
WorldTime Shrunk(Duration span) { return span * 98 / 100; }

struct GrantedPin {
  const Operation* grant = nullptr;
  Timestamp ts;
  // It is certainly live until then.
  WorldTime until;
};

// One client holds each pin. It renews it one call at a time, and then may remove it.
std::map<int64_t, GrantedPin> FindPins(History& history) {
  std::map<int64_t, GrantedPin> pins;
  for (const Operation& operation : history.operations) {
    if (const auto* add = CommandOf<AddPin>(operation); add != nullptr && operation.ok()) {
      const GrantedPin pin{&operation, add->ts, operation.sent + Shrunk(add->lifetime)};
      history.Expect(pins.emplace(operation.As<AdminCall>()->answer.number, pin).second, operation,
                     "each pin has its own id");
    } else if (const auto* renew = CommandOf<RenewPin>(operation)) {
      WorldTime& until = pins.at(renew->id).until;
      const WorldTime renewed = operation.sent + Shrunk(renew->lifetime);
      if (!operation.refused()) until = operation.ok() ? renewed : std::min(until, renewed);
    } else if (const auto* remove = CommandOf<RemovePin>(operation)) {
      if (!pins.contains(remove->id) || operation.refused()) continue;
      pins[remove->id].until = std::min(pins[remove->id].until, operation.sent);
    }
  }
  return pins;
}

void CheckPinList(History& history, const Operation& listing,
                  const std::map<int64_t, GrantedPin>& pins) {
  const std::vector<PinStatus>& listed = listing.As<PinsCall>()->answer;
  for (const auto& [id, pin] : pins) {
    if (pin.grant->answered > listing.sent || pin.until < listing.answered) continue;
    const auto found = std::ranges::find(listed, id, &PinStatus::id);
    history.Expect(found != listed.end() && found->ts == pin.ts, listing, "PINS lists live pins");
  }
}

// The timestamp that a TOOOLD answer says is below the horizon.
std::optional<Timestamp> RefusedTimestamp(const Operation& operation, const Truth& truth) {
  if (const auto* call = operation.As<CommitCall>()) {
    std::optional<Timestamp> oldest = call->write->commit.read_at;
    for (const Op& op : call->write->commit.ops) {
      if (op.read_at) oldest = std::min(oldest.value_or(Timestamp::Max()), *op.read_at);
    }
    return oldest;
  }
  if (const auto* pin = CommandOf<AddPin>(operation)) return pin->ts;
  if (const auto* move = CommandOf<MoveCursor>(operation)) return move->ts;
  if (const auto* call = operation.As<ChangesCall>()) return call->since;
  const When when = operation.when().value_or(When::Latest());
  if (when.kind == When::Kind::kAgo) return Timestamp{};
  if (when.kind == When::Kind::kAt) return when.ts;
  // A digest is a scan, so it can outlast the retention. So can a read that a write has overtaken.
  if (operation.As<HashCall>() == nullptr && operation.Is(ErrorCode::kTooOld)) return std::nullopt;
  return truth.LowerBound(operation.sent -
                          (when.kind == When::Kind::kRecent ? kMostStaleness : 0s));
}

// The shortest retention that may have been in force at any moment of the span.
Duration LeastRetention(const History& history, const std::vector<const Operation*>& changes,
                        WorldTime from, WorldTime to) {
  Timestamp settled;
  for (const Operation* change : changes) {
    if (change->answered < from) settled = std::max(settled, change->ts().value_or(settled));
  }
  Duration least = settled == Timestamp{} ? history.first_settings.retention : Duration::max();
  for (const Operation* change : changes) {
    if (change->sent > to || change->ts().value_or(settled) < settled) continue;
    least = std::min(least, CommandOf<Configure>(*change)->changes.front().value);
  }
  return least;
}

}  // namespace

void CheckHorizon(History& history, const Truth& truth) {
  const std::map<int64_t, GrantedPin> pins = FindPins(history);
  std::vector<const Operation*> changes;
  for (const Operation& operation : history.operations) {
    if (operation.ok() && operation.As<PinsCall>() != nullptr) {
      CheckPinList(history, operation, pins);
    }
    if (const auto* renew = CommandOf<RenewPin>(operation); operation.Is(ErrorCode::kNoPin)) {
      history.Expect(renew != nullptr && operation.answered > pins.at(renew->id).until, operation,
                     "a live pin can be renewed");
    }
    const auto* setting = CommandOf<Configure>(operation);
    if (setting != nullptr && setting->changes.front().name == "retention" &&
        !operation.refused()) {
      changes.push_back(&operation);
    }
    if (!operation.Is(ErrorCode::kTooOld) && !operation.Unplaced(ErrorCode::kTooOld)) continue;
    const std::optional<Timestamp> refused = RefusedTimestamp(operation, truth);
    history.Expect(refused.has_value(), operation, "only a request for the past can be too old");
    if (refused) history.horizons.push_back({operation.answered, *refused + 1us});
  }

  for (const auto& [when, horizon] : history.horizons) {
    for (const auto& [id, pin] : pins) {
      history.Expect(horizon <= pin.ts || when > pin.until, *pin.grant,
                     "the horizon never passes a live pin");
    }
    const std::optional<WorldTime> young = truth.LastMomentAtOrBefore(horizon - 1us);
    if (young && when < *young + Shrunk(LeastRetention(history, changes, *young, when))) {
      history.Violate("the horizon was {} at {} ns, within the retention of a commit sent at {} ns",
                      horizon, when.count(), young->count());
    }
  }
}

}  // namespace varve::sim
