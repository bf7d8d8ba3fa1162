// Which instants a backup store's segments of changes lead to, judged by their names alone.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "layers/manifest.h"

namespace varve {

// A place in one history. Two clusters that had the same leader at a timestamp share all that came
// before it, and a copy or a restored cluster has had none of the original's since they parted.
struct Point {
  friend bool operator==(const Point&, const Point&) = default;

  Timestamp ts;
  // Most of the nonce of the leader's epoch, or zero if that is not known.
  int64_t leader = 0;
};

// `mark` is what ReignMarkOf gave for `ts`.
Point PointOf(Timestamp ts, const Epoch& mark);
// A backup's pin has no use for an expiry, and holds the leader there.
inline Point PointOf(const Pin& backup) { return {backup.ts, backup.steady_expiry.value}; }

// An object that holds every change after one point and up to another, all made by one leader.
struct Segment {
  friend bool operator==(const Segment&, const Segment&) = default;

  Point after;
  Point until;
  // It and those before it hold the timestamps of the dates up to this one.
  Timestamp dated_until;
  uint64_t size = 0;
};

inline constexpr std::string_view kSegmentPrefix = "changes/";
std::string SegmentName(const Segment& segment);
// Unset for a name that Varve did not make.
std::optional<Segment> ParseSegmentName(std::string_view name);

// Segments that each go on from the end of the last, in one history. They may overlap.
using Trail = std::vector<Segment>;

// As far as the segments lead from `start`. Here and below, they are in order of `after.ts`.
Trail TrailFrom(std::span<const Segment> segments, Point start);

// The newest timestamp that one of the manifest's backups and its trail restore. The next backup
// takes over from its own timestamp, whatever history the trail goes on in.
Timestamp ReachOf(const Manifest& backups, size_t backup, const Trail& trail);

// The segments that follow no other and no backup, since the store has lost the one between.
std::vector<Segment> FindOrphans(std::span<const Segment> segments, const Manifest& backups);

}  // namespace varve
