#include "admin/changes/trail.h"

#include <algorithm>
#include <array>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include "client/resp.h"

namespace varve {
namespace {

bool GoesOnFrom(const Segment& segment, Point point) {
  return segment.after == point || (segment.after.ts < point.ts && point.ts < segment.until.ts &&
                                    segment.until.leader == point.leader);
}

}  // namespace

Point PointOf(Timestamp ts, const Epoch& mark) {
  // A pin's expiry must be a sound timestamp.
  return {ts, mark == Epoch{} ? 0 : static_cast<int64_t>(mark.nonce >> 8 | 1)};
}

std::string SegmentName(const Segment& segment) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}-{:016x}-{:016x}", kSegmentPrefix, segment.until.ts,
                     segment.until.leader, segment.after.ts, segment.after.leader,
                     segment.dated_until);
}

std::optional<Segment> ParseSegmentName(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  Segment segment;
  const std::array fields = {&segment.until.ts.value, &segment.until.leader,
                             &segment.after.ts.value, &segment.after.leader,
                             &segment.dated_until.value};
  const std::vector<std::string> words =
      absl::StrSplit(std::string(name.substr(kSegmentPrefix.size())), '-');
  if (words.size() != fields.size()) return std::nullopt;
  for (size_t i = 0; i < fields.size(); ++i) {
    *fields[i] = client::ToNumber<int64_t>(words[i], 16).value_or(0);
  }
  const bool is_sound = segment.after.ts < segment.until.ts && IsSound(segment.until.ts) &&
                        IsSound(segment.dated_until);
  return is_sound && SegmentName(segment) == name ? std::optional(segment) : std::nullopt;
}

Trail TrailFrom(std::span<const Segment> segments, Point start) {
  Trail trail;
  auto next = segments.begin();
  for (Point reached = start; reached.leader != 0; reached = trail.back().until) {
    const Segment* furthest = nullptr;
    for (; next != segments.end() && next->after.ts <= reached.ts; ++next) {
      if (!GoesOnFrom(*next, reached)) continue;
      if (furthest == nullptr || next->until.ts > furthest->until.ts) furthest = &*next;
    }
    if (furthest == nullptr) break;
    trail.push_back(*furthest);
  }
  return trail;
}

Timestamp ReachOf(const Manifest& backups, size_t backup, const Trail& trail) {
  const ClusterState& state = backups.cut.state;
  const Timestamp from = state.pins[backup].ts;
  Timestamp reach = trail.empty() ? from : trail.back().until.ts;
  if (backup + 1 < state.pins.size()) reach = std::min(reach, state.pins[backup + 1].ts - 1us);
  for (const TimeSpan& ambiguous : state.lost_tails) {
    if (ambiguous.from > from) reach = std::min(reach, ambiguous.from - 1us);
  }
  return reach;
}

std::vector<Segment> FindOrphans(std::span<const Segment> segments, const Manifest& backups) {
  const ClusterState& state = backups.cut.state;
  std::vector<Segment> orphans;
  absl::flat_hash_map<int64_t, Timestamp> reached;  // By leader.
  for (const Segment& segment : segments) {
    const auto starts_it = [&](const Pin& pin) { return PointOf(pin) == segment.after; };
    if (segment.after.ts > state.horizon && reached[segment.after.leader] < segment.after.ts &&
        std::ranges::none_of(state.pins, starts_it)) {
      orphans.push_back(segment);
    }
    Timestamp& until = reached[segment.until.leader];
    until = std::max(until, segment.until.ts);
  }
  return orphans;
}

}  // namespace varve
