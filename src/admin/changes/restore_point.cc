#include "admin/changes/restore_point.h"

#include <algorithm>
#include <iterator>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "admin/backup_store.h"
#include "base/quantities.h"
#include "store/absence.h"
#include "store/date.h"
#include "store/drives.h"

namespace varve {
namespace {

// Those that the trail has around this date.
Task<Result<std::vector<SavedDate>>> LoadDates(Storage storage, const Trail& trail,
                                               Timestamp date) {
  std::vector<SavedDate> dates;
  auto loaded = trail.end();
  for (const Timestamp step : {DateStepAt(date), DateStepAt(date + kDateStep - 1us)}) {
    const auto holder = std::ranges::find_if(
        trail, [step](const Segment& segment) { return segment.dated_until >= step; });
    if (holder == trail.end() || holder == std::exchange(loaded, holder)) break;
    CO_ASSIGN_OR_RETURN(const SegmentBody body, co_await LoadSegment(storage, *holder));
    std::ranges::copy(body.dates, std::back_inserter(dates));
  }
  co_return dates;
}

}  // namespace

Task<Result<RestorePoints>> RestorePoints::Find(std::shared_ptr<const Checkpoint> backups,
                                                Status latest) {
  Store& store = *backups->storage().store;
  RestorePoints points(backups);
  // Nothing vouches for the newest segment, so only a report of the drives shows that it is.
  const bool may_hide = AbsenceIn(store) == Absence::kReported;
  CO_ASSIGN_OR_RETURN(points.segments_, co_await ListSegments(*backups));
  if (may_hide && latest.ok() && (IsFollowed(*backups) || !points.segments_.empty())) {
    DriveWatch drives(store);
    latest = co_await drives.Check();
    CO_ASSIGN_OR_RETURN(points.segments_, co_await ListSegments(*backups));
    if (latest.ok()) latest = co_await drives.AwaitFreshReport();
  }
  points.MakeList();

  BackupList& list = points.list_;
  const Timestamp newest =
      std::max(list.timestamps.back(), list.spans.empty() ? Timestamp{} : list.spans.back().until);
  const std::vector<Segment> orphans = FindOrphans(points.segments_, backups->manifest());
  if (!latest.ok()) {
    list.complete = MakeError(
        ErrorCode::kUnavailable,
        "the store may have a later backup than the one that `--at {}` restores, since {}", newest,
        latest.error().message);
  } else if (!orphans.empty() && orphans.back().after.ts > newest) {
    const Error lost = LostBefore(store, orphans.back());
    list.complete = MakeError(lost.code, "{}. `--at {}` restores the newest that is whole",
                              lost.message, newest);
  }
  co_return points;
}

void RestorePoints::MakeList() {
  const Manifest& manifest = backups_->manifest();
  for (size_t i = 0; i < pins().size(); ++i) {
    const Timestamp from = pins()[i].ts;
    list_.timestamps.push_back(from);
    const Trail trail = TrailOf(i);
    const Timestamp reach = ReachOf(manifest, i, trail);
    const bool goes_on = !list_.spans.empty() && list_.spans.back().until + 1us == from &&
                         pins()[i - 1].id == pins()[i].id;
    if (!goes_on && reach == from) continue;
    FollowedSpan& span = goes_on ? list_.spans.back() : list_.spans.emplace_back(from, from, from);
    span.until = reach;
    if (!trail.empty()) span.dated_until = std::min(trail.back().dated_until, reach);
  }
}

Task<Result<RestorePoint>> RestorePoints::Choose(std::string when) const {
  if (absl::EqualsIgnoreCase(when, "LATEST")) {
    CO_RETURN_IF_ERROR(list_.complete);
    const size_t newest = pins().size() - 1;
    co_return At(ReachOf(backups_->manifest(), newest, TrailOf(newest)), when);
  }
  if (Timestamp ts; absl::SimpleAtoi(when, &ts.value)) co_return At(ts, when);
  std::optional<Timestamp> date = ParseInstant(when);
  if (when.starts_with('-')) {
    const Result<Duration> age = ParseDuration(when.substr(1));
    if (age.ok()) date = EarlierDate(*backups_->storage().store) - *age;
  }
  if (!date) {
    co_return MakeError(ErrorCode::kInvalid,
                        "--at is {}, not LATEST, a timestamp, a date or an age such as -10m",
                        Quoted(when));
  }
  if (*date <= Timestamp{} || !IsSound(*date)) co_return NoneAt(when);
  co_return co_await AtDate(*date, std::move(when));
}

Result<RestorePoint> RestorePoints::At(Timestamp ts, std::string_view when) const {
  const auto later = std::ranges::upper_bound(pins(), ts, {}, &Pin::ts);
  if (later == pins().begin()) return NoneAt(when);
  const size_t backup = later - pins().begin() - 1;
  Trail trail = TrailOf(backup);
  if (ts > ReachOf(backups_->manifest(), backup, trail)) return NoneAt(when);
  return RestorePoint{pins()[backup], std::move(trail), ts};
}

Task<Result<RestorePoint>> RestorePoints::AtDate(Timestamp date, std::string when) const {
  const Manifest& manifest = backups_->manifest();
  for (size_t backup = pins().size(); backup-- > 0;) {
    Trail trail = TrailOf(backup);
    CO_ASSIGN_OR_RETURN(const auto dates, co_await LoadDates(backups_->storage(), trail, date));
    const std::optional<Timestamp> ts = TimestampOfDate(dates, date);
    if (ts && *ts >= pins()[backup].ts && *ts <= ReachOf(manifest, backup, trail)) {
      co_return RestorePoint{pins()[backup], std::move(trail), *ts};
    }
  }

  // A backup outside the spans goes by the date that --list prints, which stands for its second.
  const bool is_second = !when.starts_with('-') && !absl::StrContains(when, '.');
  const TimeSpan named{date, date + (is_second ? 1s : 1us)};
  std::vector<Timestamp> found;
  std::ranges::copy_if(list_.timestamps, std::back_inserter(found), [&](Timestamp ts) {
    return named.Contains(ts) && std::ranges::none_of(list_.spans, [ts](const FollowedSpan& span) {
             return span.from <= ts && ts <= span.until;
           });
  });
  if (found.size() == 1) co_return At(found.front(), when);
  if (found.size() > 1) {
    co_return MakeError(ErrorCode::kInvalid, "there are several backups at {}: give one of {}",
                        when, fmt::join(found, ", "));
  }
  for (const FollowedSpan& span : list_.spans) {
    if (date < span.from || date > span.until) continue;
    co_return MakeError(ErrorCode::kInvalid,
                        "the backup does not know which writes had taken effect at {}, as just "
                        "after a crash, or in a span's last 2 s. Give an earlier date, or a "
                        "timestamp such as {}",
                        when, date);
  }
  co_return NoneAt(when);
}

Error RestorePoints::NoneAt(std::string_view when) const {
  Error none = MakeError(ErrorCode::kInvalid, "there is no backup at {}; they are at {}", when,
                         fmt::join(list_.timestamps, ", "));
  for (const FollowedSpan& span : list_.spans) {
    none.message += fmt::format(", and from {} to {}", span.from, span.until);
  }
  return list_.complete.Is(ErrorCode::kCorrupt) ? none : UnlessDrivesExplain(none, list_.complete);
}

Task<ClusterSetup> RestorePoints::NewestSetup() const {
  const Cut& cut = backups_->manifest().cut;
  ClusterSetup setup{cut.state, cut.time.gained};
  if (const Trail trail = TrailOf(pins().size() - 1); !trail.empty()) {
    const Result<SegmentBody> last = co_await LoadSegment(backups_->storage(), trail.back());
    if (last.ok()) {
      setup = last->setup;
    } else {
      spdlog::warn("the settings and cursors are the newest backup's, since {}", last.error());
    }
  }
  const std::string stem = FollowerStem(backups_->storage().cluster);
  std::erase_if(setup.state.cursors,
                [&](const FeedCursor& cursor) { return cursor.name.starts_with(stem); });
  co_return setup;
}

}  // namespace varve
