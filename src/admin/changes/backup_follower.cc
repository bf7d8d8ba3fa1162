#include "admin/changes/backup_follower.h"

#include <algorithm>
#include <iterator>

#include <spdlog/spdlog.h>

#include "admin/backup_room.h"
#include "admin/changes/replay.h"
#include "admin/lineage.h"
#include "admin/offline_tree.h"
#include "client/pin.h"
#include "custody/owned_store.h"
#include "layers/check_format.h"

namespace varve {
namespace {

// A segment ends at whichever of these comes first.
constexpr Duration kSegmentLength = 2s;
constexpr size_t kSegmentBytes = 32 * kMiB;
// After a page that is smaller than this, it rests. So it reads from the node's ingest, and seldom.
constexpr size_t kBusyPageBytes = 512 * kKiB;
constexpr Duration kRest = 200ms;
// By then the log has usually dated an instant, and a read of it does not wait.
constexpr Duration kDatingDelay = 1500ms;
// After a backup that failed.
constexpr Duration kLongestWaitToBackUp = 10min;
constexpr Duration kRestFromMakingRoom = 1min;

bool MayPass(const Error& error) {
  return error.code != ErrorCode::kInvalid && error.code != ErrorCode::kCorrupt &&
         error.code != ErrorCode::kNoPerm;
}

Error OtherHistory(Timestamp ts) {
  return MakeError(ErrorCode::kConflict,
                   "the cluster does not show that its history passes through what the store has "
                   "at {}",
                   ts);
}

Task<Status> CheckNewest(client::Client& client, ClusterId cluster, const Manifest& backups) {
  const Pin& newest = backups.cut.state.pins.back();
  const Point point = PointOf(newest);
  if (SourceOf(newest, backups) != cluster || point.leader == 0) co_return OtherHistory(point.ts);
  // A cluster that has forgotten that leader has only the saved changes to show.
  CO_ASSIGN_OR_RETURN(const Point own, co_await PointAt(client, point.ts));
  if (own.leader != 0 && own != point) co_return OtherHistory(point.ts);
  co_return kOk;
}

// The last timestamp of the leader that made the changes just after `ts`.
Timestamp EndOfReignAfter(const std::vector<Reign>& reigns, Timestamp ts) {
  const auto next =
      std::ranges::find_if(reigns, [ts](const Reign& reign) { return reign.after_ts > ts; });
  return next == reigns.end() ? Timestamp::Max() : next->after_ts;
}

// One segment's worth.
Task<Result<RowBatch>> Collect(client::Feed& feed) {
  RowBatch rows;
  const Instant end = Now() + kSegmentLength;
  for (size_t bytes = 0;;) {
    CO_ASSIGN_OR_RETURN(client::Changes page, co_await feed.Next());
    const size_t page_bytes = page.reply.size();
    RowBatch batch = RowsOf(std::move(page));
    std::ranges::copy(batch.rows, std::back_inserter(rows.rows));
    std::ranges::move(batch.kept, std::back_inserter(rows.kept));
    bytes += page_bytes;
    if (feed.done() || bytes >= kSegmentBytes || Now() >= end) co_return rows;
    if (page_bytes < kBusyPageBytes) co_await Sleep(kRest);
  }
}

Task<> EndWith(Task<Result<Timestamp>> task, Promise<Result<Timestamp>> end) {
  end.Set(co_await task);
}

}  // namespace

Task<Result<Timestamp>> BackupFollower::Run() {
  CO_RETURN_IF_ERROR(co_await client_.Discover());
  client_.FollowGuide();
  CO_ASSIGN_OR_RETURN(const client::Info info, co_await client_.StayWithCluster());
  CO_RETURN_IF_ERROR(
      RequireFormat4(static_cast<FormatNumber>(info.Integer("varve_format")), "--follow"));
  CO_ASSIGN_OR_RETURN(const Lineage lineage, ParseLineage(info));
  cluster_ = lineage.id;
  for (Backoff backoff(500ms, 4s);; co_await backoff.Wait()) {
    Result<Timestamp> outcome = co_await FollowUntilFailure();
    following_ = false;
    found_full_ = outcome.Is(ErrorCode::kFull);
    if (outcome.ok() || !has_followed_ || finishing_ || !MayPass(outcome.error())) {
      co_return outcome;
    }
    spdlog::warn("the changes after timestamp {} are not saved yet, and it will try again: {}",
                 saved_ts_.value_or(Timestamp{}), outcome.error());
  }
}

Task<Result<Timestamp>> BackupFollower::FollowUntilFailure() {
  CO_ASSIGN_OR_RETURN(const ClusterId id, co_await ClaimBackupStore(store_));
  OwnedStore owned(store_, kBackupIdName, id);
  const OfflineStorage storage(owned, id);
  cursor_ = client::OwnCursorName(client_, FollowerStem(id));
  CO_ASSIGN_OR_RETURN(const Backups backups, co_await OpenBackups(storage.get()));
  CO_ASSIGN_OR_RETURN(std::optional<Position> position, co_await Resume(*backups.checkpoint));
  if (!position) {
    CO_ASSIGN_OR_RETURN(position, co_await StartAfresh());
  } else if (found_full_ && Now() >= made_room_at_ + kRestFromMakingRoom) {
    if (made_room_at_ != kLongAgo) {
      spdlog::warn("the backup store is full again: give it more room, or keep fewer with --keep");
    }
    made_room_at_ = Now();
    CO_RETURN_IF_ERROR(co_await MakeRoomForChanges(backups, options_.keep.value_or(SIZE_MAX)));
  }
  // The operator's word was for the cluster that answered then.
  options_.not_a_copy = false;
  options_.take_over.reset();
  has_followed_ = following_ = true;
  saved_ts_ = position->point.ts;
  spdlog::info("following the cluster from timestamp {}", position->point.ts);

  const Promise<Result<Timestamp>> end;
  TaskScope scope;
  scope.Spawn(EndWith(SaveChanges(storage.get(), *position), end));
  scope.Spawn(EndWith(TendBackups(storage.get()), end));
  co_return co_await end.future();
}

Task<Result<std::vector<BackupFollower::Position>>> BackupFollower::FindEnds(
    const Checkpoint& backups) {
  const std::vector<Pin>& pins = backups.manifest().cut.state.pins;
  CO_ASSIGN_OR_RETURN(const std::vector<Segment> segments, co_await ListSegments(backups));
  // Another process may have made backups while none followed.
  Trail trail;
  for (auto pin = pins.rbegin(); pin != pins.rend() && trail.empty(); ++pin) {
    trail = TrailFrom(segments, PointOf(*pin));
  }
  std::vector<Position> ends;
  if (!trail.empty()) {
    // The cursor is about to pass it, so it must be sound and durable.
    const Result<SegmentBody> last = co_await LoadSegment(backups.storage(), trail.back());
    if (!last.Is(ErrorCode::kCorrupt)) CO_RETURN_IF_ERROR(last);
    saved_ts_ = last.ok() ? trail.back().until.ts : trail.back().after.ts;
    if (last.ok()) {
      ends.push_back({trail.back().until, {trail.back().dated_until, last->setup.lead}});
    } else {
      spdlog::warn("{}", last.error());
    }
  }

  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client_.Call({"CURSOR", "LIST"}));
  CO_ASSIGN_OR_RETURN(const auto cursors, client::ParseCursors(reply.view()));
  const auto cursor = std::ranges::find(cursors, cursor_, &client::CursorPlace::name);
  if (cursor == cursors.end()) co_return ends;
  for (const Pin& pin : pins) {
    if (pin.ts < cursor->ts || (!trail.empty() && pin.ts < trail.back().until.ts)) continue;
    ends.push_back(StartAt(PointOf(pin), backups.manifest().cut.time.gained));
    saved_ts_ = saved_ts_.value_or(pin.ts);
  }
  co_return ends;
}

BackupFollower::Position BackupFollower::StartAt(Point backup, Duration lead) {
  return {backup, {DateStepAt(backup.ts - lead) - kDateStep, lead}};
}

Task<Result<std::optional<BackupFollower::Position>>> BackupFollower::Resume(
    const Checkpoint& backups) {
  const Manifest& manifest = backups.manifest();
  if (manifest.cut.state.pins.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const std::vector<Position> ends, co_await FindEnds(backups));
  const Status newest = co_await CheckNewest(client_, cluster_, manifest);
  if (newest.Is(ErrorCode::kConflict)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(newest);
  for (const Position& end : ends) {
    CO_ASSIGN_OR_RETURN(const Point own, co_await PointAt(client_, end.point.ts));
    if (own != end.point) continue;
    CO_ASSIGN_OR_RETURN(const bool readable, co_await IsReadable(client_, end.point.ts));
    if (!readable) continue;
    CO_RETURN_IF_ERROR(co_await Hold(client_, end));
    WarnOfGap(end.point.ts);
    co_return end;
  }
  co_return std::nullopt;
}

Task<Result<BackupFollower::Position>> BackupFollower::StartAfresh() {
  // A cluster that is refused is left with no cursor.
  client::Pin pin(client_);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take("LATEST"));
  const Result<BackupReport> report = co_await BackUp(client_, fmt::to_string(ts.value));
  Status held = kOk;
  if (report.ok()) held = co_await client::SetCursor(client_, cursor_, ts);
  std::ignore = co_await pin.Release();  // If this fails, the pin soon expires.
  CO_RETURN_IF_ERROR(report);
  CO_RETURN_IF_ERROR(held);
  WarnOfGap(ts);
  co_return StartAt(report->point, report->lead);
}

void BackupFollower::WarnOfGap(Timestamp start) const {
  if (!saved_ts_ || *saved_ts_ >= start) return;
  spdlog::warn(
      "the cluster could not give the changes after timestamp {}, so the span from there to {} "
      "cannot be restored, but for any backup in it",
      *saved_ts_, start);
}

Task<Result<BackupReport>> BackupFollower::BackUp(client::Client& client, std::string when) {
  BackupOptions options = options_;
  options.when = std::move(when);
  options.follower_cursor = cursor_;
  CO_ASSIGN_OR_RETURN(BackupReport report, co_await Backup(client, store_, options));
  spdlog::info("made a backup at timestamp {}", report.point.ts);
  co_return report;
}

Task<Status> BackupFollower::Hold(client::Client& client, const Position& position) {
  const Timestamp ts = position.point.ts;
  const Status held =
      co_await client::SetCursor(client, cursor_, std::min(ts, position.dates.needed_ts()));
  co_return held.Is(ErrorCode::kTooOld) ? co_await client::SetCursor(client, cursor_, ts) : held;
}

Task<Result<Timestamp>> BackupFollower::SaveChanges(Storage storage, Position position) {
  client::Client saver = client_.Another();
  TaskScope scope;
  std::optional<Future<Status>> saving;
  Point reached = position.point;
  CO_ASSIGN_OR_RETURN(std::vector<Reign> reigns, co_await FetchReigns(client_, reached.ts));
  for (Timestamp goal = Timestamp::Max(); reached.ts < goal;) {
    if (PointOf(reached.ts, LeaderAt(reigns, reached.ts)) != reached) {
      co_return OtherHistory(reached.ts);
    }
    if (finishing_ && goal == Timestamp::Max()) {
      // So that the last date which is saved comes after the signal.
      co_await Sleep(2 * kDateStep + kRest);
      CO_ASSIGN_OR_RETURN(const int64_t now, co_await client_.CallForInteger({"NOW"}));
      goal = std::max(Timestamp{now}, reached.ts + 1us);
    }
    client::Feed feed(client_, reached.ts, std::min(goal, EndOfReignAfter(reigns, reached.ts)));
    CO_ASSIGN_OR_RETURN(RowBatch rows, co_await Collect(feed));
    const Timestamp until = feed.position();
    // If another leader has come, the pages may be from two histories, and are read again.
    CO_ASSIGN_OR_RETURN(const std::vector<Reign> later, co_await FetchReigns(client_, until));
    if (std::exchange(reigns, later) != later || until == reached.ts) continue;

    if (saving) CO_RETURN_IF_ERROR(co_await *std::move(saving));
    reached = PointOf(until, LeaderAt(reigns, until));
    const Duration undated = until == goal ? Duration{} : kDatingDelay;
    saving = Start(scope, Save(saver, storage, position, reached, std::move(rows), undated));
  }
  if (saving) CO_RETURN_IF_ERROR(co_await *std::move(saving));
  co_return reached.ts;
}

Task<Status> BackupFollower::Save(client::Client& client, Storage storage, Position& position,
                                  Point until, RowBatch rows, Duration undated) {
  SegmentBody body{.packed_rows = PackRows(rows.rows)};
  rows = {};
  CO_ASSIGN_OR_RETURN(body.setup, co_await FetchSetup(client, store_));
  body.dates = co_await position.dates.Record(client, until.ts - undated);
  const Segment segment{position.point, until, position.dates.dated_until()};
  CO_RETURN_IF_ERROR(co_await SaveSegment(storage, segment, std::move(body)));
  position.point = until;
  saved_ts_ = until.ts;
  co_return co_await Hold(client, position);
}

Task<Result<Timestamp>> BackupFollower::TendBackups(Storage storage) {
  client::Client client = client_.Another();
  std::optional<Backups> backups;
  for (Instant not_before = kLongAgo;; co_await Sleep(kSegmentLength)) {
    bool is_stale = !backups;
    if (backups) {
      CO_ASSIGN_OR_RETURN(
          is_stale, co_await store_.Exists(RootName(backups->root.number + 1), Lane::kClient));
    }
    if (is_stale) {
      CO_ASSIGN_OR_RETURN(backups, co_await LoadBackups(storage));
      CO_RETURN_IF_ERROR(co_await CheckNewest(client, cluster_, backups->checkpoint->manifest()));
    }
    const bool is_due = saved_ts_ >= backups->checkpoint->cut_ts() + every_;
    if (!is_due || finishing_ || Now() < not_before) continue;
    const Result<BackupReport> report = co_await BackUp(client, "LATEST");
    if (report.ok()) continue;
    if (!MayPass(report.error())) co_return report.error();
    spdlog::warn("a backup failed and will be tried again, while changes are still saved: {}",
                 report.error());
    not_before = Now() + std::min(every_, kLongestWaitToBackUp);
  }
}

}  // namespace varve
