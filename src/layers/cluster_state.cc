#include "layers/cluster_state.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "base/limits.h"
#include "base/quantities.h"
#include "layers/panel.h"

namespace varve {
namespace {

bool AreInOrder(const auto& spans) {
  const auto overlap = [](const auto& a, const auto& b) { return a.until >= b.from; };
  return std::ranges::adjacent_find(spans, overlap) == spans.end();
}

bool IsSound(const Timeline& timeline) {
  const auto sound_lead = [](Lead lead) {
    return lead.least <= lead.most && IsSound(ClusterTime{{lead.least.count()}, lead.most});
  };
  const auto sound = [&](const Timeline::Span& span) {
    return sound_lead({Duration(span.from.value), Duration(span.until.value)}) &&
           sound_lead(span.date) && sound_lead(span.store) && sound_lead(span.steady) &&
           span.leap >= 0s && span.leap <= kMaxLag;
  };
  const std::vector<Timeline::Span>& spans = timeline.spans;
  return IsSound(timeline.stepped) && !spans.empty() && spans.size() <= Timeline::kMostSpans &&
         std::ranges::all_of(spans, sound) && AreInOrder(spans);
}

bool IsSound(const std::vector<Calendar::Line>& lines) {
  const auto sound = [](const Calendar::Line& line) {
    return IsSound(ClusterTime{line.from, line.lead}) &&
           IsSound(ClusterTime{line.anchor, line.doubt}) &&
           IsSound(ClusterTime{line.until, line.held}) &&
           IsSound(ClusterTime{line.until, line.blur}) && line.from <= line.until &&
           line.gain_ppm >= -100'000 && line.gain_ppm <= 100'000;
  };
  return lines.size() <= Calendar::kMostLines && std::ranges::all_of(lines, sound) &&
         AreInOrder(lines);
}

bool IsSound(const std::vector<TimeSpan>& standstills) {
  const auto sound = [](TimeSpan span) {
    return IsSound(span.from) && IsSound(span.until) && span.from <= span.until;
  };
  return standstills.size() <= kMostStandstills && std::ranges::all_of(standstills, sound) &&
         AreInOrder(standstills);
}

bool IsSound(const std::vector<FeedCursor>& cursors) {
  const auto sound = [](const FeedCursor& cursor) {
    return IsSound(cursor.ts) && CheckCursorName(cursor.name).ok();
  };
  return cursors.size() <= kMaxCursors && std::ranges::all_of(cursors, sound);
}

bool IsSound(const std::vector<IndexDefinition>& indexes) {
  const auto sound = [](const IndexDefinition& index) { return CheckDefinition(index).ok(); };
  return indexes.size() <= kMaxIndexes && std::ranges::all_of(indexes, sound) &&
         std::ranges::adjacent_find(indexes, std::greater_equal(), &IndexDefinition::id) ==
             indexes.end();
}

}  // namespace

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
                   "{} is not a setting; they are retention, checkpoint-interval, lease, "
                   "cursor-retention, deputies and durability",
                   Quoted(name));
}

Result<uint32_t> ParseDeputies(std::string_view text) {
  if (uint32_t count = 0; absl::SimpleAtoi(std::string(text), &count) && count <= kMostDeputies)
    return count;
  return MakeError(ErrorCode::kInvalid, "deputies must be from 0 to {}, not {}", kMostDeputies,
                   Quoted(text));
}

Result<Durability> ParseDurability(std::string_view text) {
  if (text == "store") return Durability::kStore;
  if (text == "deputies") return Durability::kDeputies;
  return MakeError(ErrorCode::kInvalid, "durability must be store or deputies, not {}",
                   Quoted(text));
}

std::string_view DurabilityOf(const Settings& settings) {
  return IsDurable(settings) ? "deputies" : "store";
}

Status CheckName(std::string_view what, std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameBytes &&
      std::ranges::all_of(name, absl::ascii_isgraph)) {
    return kOk;
  }
  return MakeError(ErrorCode::kInvalid,
                   "{}'s name has 1 to {} printable ASCII characters and no spaces, unlike {}",
                   what, kMaxNameBytes, Quoted(name));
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
  const auto sound = [](const Pin& pin) { return IsSound(pin.ts) && IsSound(pin.steady_expiry); };
  return std::ranges::all_of(kSettingSpecs, in_range) && state.settings.deputies <= kMostDeputies &&
         IsSound(state.horizon) && IsSound(state.token_horizon) && IsSound(state.timer_horizon) &&
         IsSound(state.closed_blob_ticket) && IsSound(state.timeline) &&
         IsSound(state.calendar.lines) && IsSound(state.calendar.unchecked) &&
         IsSound(state.standstills) && IsSound(state.cursors) && IsSound(state.indexes) &&
         IsSound(ClusterTime{state.restored_on, state.lead_at_step.value_or(0s)}) &&
         std::ranges::all_of(
             state.lost_tails,
             [](TimeSpan lost) { return IsSound(lost.from) && IsSound(lost.until); }) &&
         state.reigns.size() <= kReignsRemembered && state.pins.size() <= kMaxPins &&
         std::ranges::all_of(state.pins, sound);
}

bool HasTimeLeft(ClusterTime time) {
  return IsSound(ClusterTime{{2 * time.ts.value}, 2 * time.gained});
}

}  // namespace varve
