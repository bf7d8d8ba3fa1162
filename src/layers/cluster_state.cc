#include "layers/cluster_state.h"

#include <algorithm>

#include "base/limits.h"
#include "base/quantities.h"

namespace varve {

Status ChangeSetting(Settings& settings, std::string_view name, Duration value) {
  for (const SettingSpec& spec : kSettingSpecs) {
    if (spec.name != name) continue;
    if (value < spec.least || value > spec.most) {
      return MakeError(ErrorCode::kInvalid, "{} must be from {} to {}, not {}", name,
                       FormatDuration(spec.least), FormatDuration(spec.most),
                       FormatDuration(value));
    }
    settings.*spec.field = value;
    return kOk;
  }
  return MakeError(ErrorCode::kInvalid,
                   "{} is not a setting; they are retention, checkpoint-interval and lease",
                   Quoted(name));
}

bool IsSound(Timestamp ts) {
  constexpr int64_t kFarthest = int64_t{1} << 59;  // Some 18,000 years from 1970.
  return ts.value > -kFarthest && ts.value < kFarthest;
}

bool IsSound(ClusterTime time) {
  return IsSound(time.ts) && IsSound(Timestamp{time.gained.count()});
}

bool IsSound(const ClusterState& state) {
  const auto in_range = [&](const SettingSpec& spec) {
    return state.settings.*spec.field >= spec.least && state.settings.*spec.field <= spec.most;
  };
  const auto sound_span = [](TimeSpan span) { return IsSound(span.from) && IsSound(span.until); };
  const auto sound_lead = [](Duration lead) {
    return lead > Duration::min() / 4 && lead < Duration::max() / 4;
  };
  const auto sound = [](const Pin& pin) { return IsSound(pin.ts) && IsSound(pin.steady_expiry); };
  return std::ranges::all_of(kSettingSpecs, in_range) && IsSound(state.horizon) &&
         IsSound(state.token_horizon) && IsSound(state.closed_blob_ticket) &&
         IsSound(state.last_step_ts) && IsSound(state.doubtful_dates.from) &&
         IsSound(state.disputed_since.value_or(Timestamp{})) && IsSound(state.ages_from) &&
         state.earlier_doubts.size() <= kMostEarlierDoubts &&
         std::ranges::all_of(state.earlier_doubts, sound_span) &&
         state.made_up.size() <= kMostMadeUpSpans &&
         std::ranges::all_of(state.made_up, sound_span) && IsSound(state.restored_on) &&
         state.clock_lag >= 0s && state.clock_lag <= kClockTolerance &&
         sound_lead(state.store_lead) && sound_lead(state.moved_in_dispute) &&
         state.reigns.size() <= kReignsRemembered && state.pins.size() <= kMaxPins &&
         std::ranges::all_of(state.pins, sound);
}

bool HasTimeLeft(ClusterTime time) {
  return IsSound(ClusterTime{{2 * time.ts.value}, 2 * time.gained});
}

}  // namespace varve
