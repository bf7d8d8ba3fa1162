#include "admin/backup.h"

#include <spdlog/spdlog.h>

#include "admin/backup_commit.h"
#include "admin/backup_reserve.h"
#include "admin/backup_room.h"
#include "admin/changes/replay.h"
#include "admin/changes/segment_store.h"
#include "admin/lineage.h"
#include "admin/offline_tree.h"
#include "base/limits.h"
#include "client/pin.h"
#include "custody/owned_store.h"
#include "layers/check_format.h"
#include "store/drives.h"

namespace varve {
namespace {

// By default MinIO empties its trash 5 minutes after it last finished doing so.
constexpr Duration kTrashPatience = 7min;
constexpr Duration kTrashLookInterval = 15s;

struct Request {
  ClusterId source;
  Timestamp ts;
  std::optional<size_t> keep;
  ClusterSetup setup;
  // For a restored cluster that takes over: from when both it and the old one have a history.
  std::optional<Timestamp> rivalled_from;
  // If set, the changes since the last backup come from this trail and then from the cluster's
  // feed. Otherwise a scan finds them.
  std::optional<Trail> trail;
};

Manifest WithBackup(Manifest manifest, const Request& request) {
  const Timestamp ts = request.ts;
  const ClusterState& cluster = request.setup.state;
  manifest.cut.time = {ts, request.setup.lead};
  ClusterState& state = manifest.cut.state;
  state.settings = cluster.settings;
  state.cursors = cluster.cursors;
  state.indexes = cluster.indexes;
  // No higher than it need be, so that the backup is still of use if an upgrade is undone.
  state.format = std::max(state.format, cluster.format);
  state.pins.push_back({.id = static_cast<int64_t>(request.source.value), .ts = ts});
  std::erase_if(state.lost_tails, [&](TimeSpan span) { return span.until <= state.horizon; });
  if (request.rivalled_from && *request.rivalled_from < ts) {
    state.lost_tails.push_back({*request.rivalled_from, ts});
  }
  return Keeping(std::move(manifest), request.keep.value_or(kBackupsKeptByDefault));
}

size_t CountOf(const Backups& backups) {
  return backups.checkpoint->manifest().cut.state.pins.size();
}

// How far an unfinished backup has come. Empty if the tree is.
std::string LastKey(const Tree& tree) {
  std::string key;
  for (const Run& run : tree.row_runs) key = std::max(key, run.tables.back().last_key);
  return key;
}

// A store's first backup goes in stages, each of which saves its rows under a manifest that has no
// pin. The next goes on from there, in this process or in a later one at a later timestamp.
struct Stage {
  bool is_first = true;  // In this process.
  Duration length{};
  FormatNumber format = 0;  // The cluster's.
  bool in_little_room = false;
};

// False if there is more to copy.
Task<Result<bool>> CopyStage(ChangeCopier& copier, const Manifest& last, Stage stage) {
  const bool has_rows = !last.tree.row_runs.empty();
  if (!last.cut.state.pins.empty()) {
    if (!has_rows) co_return co_await copier.CopyAllAfter("", Instant::max());
    CO_RETURN_IF_ERROR(co_await copier.CopyChangesUpTo(""));
    co_return true;
  }
  const std::string key = LastKey(last.tree);
  if (has_rows && stage.is_first) CO_RETURN_IF_ERROR(co_await copier.CopyChangesUpTo(key));
  co_return co_await copier.CopyAllAfter(key, Now() + stage.length);
}

using Written = Result<std::shared_ptr<const Checkpoint>>;

// Takes the pins from `next` if there is more to copy.
Task<Written> ScanChanges(client::Client& client, const Checkpoint& last, Manifest uploading,
                          Stage stage, CopyTally& tally, Manifest& next) {
  TreeWriter writer(last.storage(), std::move(uploading));
  ChangeCopier copier(client, stage.format, next.cut.time.ts, last, writer, tally);
  CO_ASSIGN_OR_RETURN(const bool finished, co_await CopyStage(copier, last.manifest(), stage));
  if (!finished) next.cut.state.pins.clear();
  co_return co_await writer.Finish(/*compacts=*/!stage.in_little_room);
}

// Fails with kTooOld if the changes are not to be had.
Task<Written> ReplayChanges(client::Client& client, const Checkpoint& last, Manifest uploading,
                            Stage stage, CopyTally& tally, Trail trail) {
  ChangeSource changes(last.storage(), std::move(trail), &client, last.cut_ts(),
                       uploading.cut.time.ts);
  Written written = co_await Replay(changes, last.storage(), std::move(uploading), tally,
                                    {.compacts = !stage.in_little_room});
  if (changes.met_damage()) co_return Error{ErrorCode::kTooOld, written.error().message};
  co_return written;
}

// Saves the manifest too, but writes no root.
Task<Status> Upload(client::Client& client, const Request& request, const Checkpoint& last,
                    Timestamp ticket, Stage stage, CopyTally& tally, Manifest& next) {
  Manifest uploading = next;
  uploading.closed_job_ticket = ticket;
  CO_ASSIGN_OR_RETURN(
      const auto written,
      co_await (request.trail ? ReplayChanges(client, last, uploading, stage, tally, *request.trail)
                              : ScanChanges(client, last, uploading, stage, tally, next)));
  CO_ASSIGN_OR_RETURN(next.cut.leadership.epoch, co_await ReignMarkOf(client, request.ts));
  if (std::vector<Pin>& pins = next.cut.state.pins; !pins.empty()) {
    pins.back().steady_expiry = {PointOf(request.ts, next.cut.leadership.epoch).leader};
  }
  next.tree = written->manifest().tree;
  if (stage.in_little_room) co_return co_await SaveInLittleRoom(last, next);
  co_return co_await SaveUnlessOvertaken(last, next);
}

// One that fails before its root takes its uploads with it.
Task<Result<Backups>> Attempt(client::Client& client, Request request, Backups before, Stage stage,
                              CopyTally& tally) {
  const Checkpoint& last = *before.checkpoint;
  Manifest next = WithBackup(Renumbered(last.manifest()), request);
  const Timestamp ticket = DrawTicket(next);
  const CopyCounts earlier = tally.counts;
  co_await KeepReserve(last, ReserveFor::kRootsAndStep);
  const Status uploaded = co_await Upload(client, request, last, ticket, stage, tally, next);
  if (uploaded.ok()) co_return co_await Commit(before, std::move(next));
  tally.counts = earlier;
  co_return co_await Abandon(last, ticket, uploaded.error());
}

// Keeps what an unfinished first backup has saved only if the cluster's history passes through it.
Task<Result<Backups>> ResumeOrStartOver(client::Client& client, Timestamp ts, Backups before) {
  const Manifest& last = before.checkpoint->manifest();
  if (!last.cut.state.pins.empty() || last.tree.row_runs.empty()) co_return before;
  const Timestamp saved_at = last.cut.time.ts;
  const Epoch& leader = last.cut.leadership.epoch;
  if (saved_at <= ts && leader != Epoch{} && !LastKey(last.tree).empty()) {
    CO_ASSIGN_OR_RETURN(const Epoch own, co_await ReignMarkOf(client, saved_at));
    if (own == leader) co_return before;
  }
  spdlog::warn("the store's unfinished backup is not of this cluster's past, so it is deleted");
  Manifest next = Renumbered(last);
  next.tree = {};
  CO_RETURN_IF_ERROR(co_await SaveManifest(before.checkpoint->storage(), next));
  co_return co_await Commit(before, std::move(next));
}

// Drops the backups beyond `keep`, and tries again if that or other compaction has freed anything.
// MinIO frees the room of what is deleted only when it empties its trash, so this waits for that.
Task<Result<Backups>> MakeRoomAndAttempt(client::Client& client, Request request, Backups backups,
                                         Stage stage, CopyTally& tally, Error full) {
  const size_t keep = request.keep.value_or(SIZE_MAX);
  const Result<DriveReport> minio = co_await backups.checkpoint->storage().store->ReportDrives();
  const bool waits = CountOf(backups) > keep && minio.ok() && minio->drives > 0;
  Result<Backups> after = full;
  Instant deadline = Now() + kTrashPatience;
  for (bool waited = false;; waited = true) {
    const Instant began = Now();
    CO_ASSIGN_OR_RETURN(const Backups smaller, co_await CompactInSteps(backups, keep));
    if (CountOf(smaller) < CountOf(backups)) {
      spdlog::warn("to make room, all but the newest {} of {} backups have been dropped",
                   CountOf(smaller), CountOf(backups));
    }
    const bool freed = smaller.root.number != backups.root.number;
    backups = smaller;
    if (freed) deadline = Now() + kTrashPatience;
    if (freed || waited) after = co_await Attempt(client, request, backups, stage, tally);
    if (!after.Is(ErrorCode::kFull) || !waits || began >= deadline) co_return after;
    if (!waited) {
      spdlog::warn("waiting for room: by default MinIO frees what is deleted every 5 minutes");
    }
    co_await Sleep(kTrashLookInterval);
  }
}

// Compacts a step at a time, so that the inputs and outputs of all steps need no room at once.
Task<Result<Backups>> AttemptInLittleRoom(client::Client& client, Request request, Backups before,
                                          Stage stage, CopyTally& tally) {
  stage.in_little_room = true;
  CO_ASSIGN_OR_RETURN(before, co_await ClearLeftovers(before));
  // The steps would meet damage only after a sound backup had been pushed out.
  if (CountOf(before) >= request.keep.value_or(kBackupsKeptByDefault)) {
    CO_RETURN_IF_ERROR(co_await CheckSound(*before.checkpoint));
  }
  Result<Backups> after = co_await Attempt(client, request, before, stage, tally);
  if (after.Is(ErrorCode::kFull)) {
    after = co_await MakeRoomAndAttempt(client, request, before, stage, tally, after.error());
  }
  if (!after.ok() || CountOf(*after) == 0) co_return after;
  const Result<Backups> compacted = co_await CompactInSteps(*after);
  if (compacted.ok()) co_return compacted;
  if (compacted.Is(ErrorCode::kConflict) || compacted.Is(ErrorCode::kFull)) co_return after;
  co_return MakeError(compacted.error().code,
                      "the backup is saved, but compacting its store failed: {}",
                      compacted.error().message);
}

Task<Result<Backups>> RunStage(client::Client& client, Request request, Backups before, Stage stage,
                               CopyTally& tally) {
  Result<Backups> after = co_await Attempt(client, request, before, stage, tally);
  if (after.Is(ErrorCode::kFull)) {
    after = co_await AttemptInLittleRoom(client, request, before, stage, tally);
  }
  if (after.ok() || after.Is(ErrorCode::kFull)) {
    const Backups& known = after.ok() ? *after : before;
    co_await KeepReserve(*known.checkpoint, ReserveFor::kRootsAndStep);
  }
  if (!after.Is(ErrorCode::kFull)) co_return after;
  co_return MakeError(
      ErrorCode::kFull,
      "{}. The changes must fit beside the backups that the store keeps. Give it more room, {}or "
      "back up to an empty store",
      after.error().message,
      CountOf(before) > 1 && request.keep != 1U ? "keep fewer with --keep, " : "");
}

// Whether the trail, and after it the cluster's feed, have every change from the last backup to
// `ts`. If so, `pin` keeps them. A release that left expiries out recorded no leader in its pin.
Task<Result<bool>> HoldChanges(client::Client& client, const Request& request, const Manifest& last,
                               const Trail& trail, client::Pin& pin) {
  const std::vector<Pin>& pins = last.cut.state.pins;
  if (pins.empty() || SourceOf(pins.back(), last) != request.source ||
      !HasExpiry(request.setup.state.format)) {
    co_return false;
  }
  const Point end = trail.empty() ? PointOf(pins.back()) : trail.back().until;
  CO_ASSIGN_OR_RETURN(const Point own, co_await PointAt(client, end.ts));
  if (end.leader == 0 || own != end) co_return false;
  if (end.ts >= request.ts) co_return true;
  const Result<Timestamp> pinned = co_await pin.Take(fmt::to_string(end.ts.value));
  if (pinned.ok() || pinned.Is(ErrorCode::kTooOld)) co_return pinned.ok();
  co_return pinned.error();
}

Task<Result<Backups>> RunStages(client::Client& client, const Request& request, Backups backups,
                                Duration save_every, CopyTally& tally) {
  for (Stage stage{.length = save_every, .format = request.setup.state.format};;
       stage.is_first = false) {
    CO_ASSIGN_OR_RETURN(backups, co_await RunStage(client, request, backups, stage, tally));
    if (CountOf(backups) > 0) co_return backups;
  }
}

Task<Result<ClusterSetup>> FetchSetupAndWarn(client::Client& client, const Store& store,
                                             const std::string& follower_cursor, Timestamp ts) {
  CO_ASSIGN_OR_RETURN(ClusterSetup setup, co_await FetchSetup(client, store));
  if (setup.lead > 2 * kClockTolerance) {
    spdlog::warn(
        "the cluster's clock is {} ms ahead of this machine's or the backup store's, so a restored "
        "cluster would start that far ahead. If a clock here is slow, set "
        "it and back up again",
        setup.lead / 1ms);
  }
  std::vector<FeedCursor>& cursors = setup.state.cursors;
  const auto place = std::ranges::lower_bound(cursors, follower_cursor, {}, &FeedCursor::name);
  if (!follower_cursor.empty() && (place == cursors.end() || place->name != follower_cursor)) {
    if (cursors.size() == kMaxCursors) {
      co_return Error{ErrorCode::kInvalid, "--follow needs a cursor, and all are in use"};
    }
    cursors.insert(place, {follower_cursor, ts});
  }
  co_return setup;
}

Task<Result<BackupReport>> BackupPinned(client::Client& client, Lineage lineage, Timestamp ts,
                                        Backups before, BackupOptions options) {
  const Checkpoint& last = *before.checkpoint;
  const std::vector<Pin>& pins = last.manifest().cut.state.pins;
  CO_ASSIGN_OR_RETURN(const std::vector<Segment> segments, co_await ListSegments(last));
  const Trail trail = pins.empty() ? Trail() : TrailFrom(segments, PointOf(pins.back()));
  // Another cluster's clock may be behind the last backup, but that is not the cause to give.
  const Status descends = co_await CheckLineage(client, lineage, last, trail, options.not_a_copy,
                                                options.take_over == lineage.id);
  if (!pins.empty() && ts <= last.cut_ts() && !descends.Is(ErrorCode::kInvalid)) {
    co_return MakeError(ErrorCode::kInvalid,
                        "timestamp {} is not after this store's last backup, which is at {}", ts,
                        last.cut_ts());
  }
  CO_RETURN_IF_ERROR(descends);
  Request request{lineage.id, ts, options.keep};
  CO_ASSIGN_OR_RETURN(request.setup, co_await FetchSetupAndWarn(client, *last.storage().store,
                                                                options.follower_cursor, ts));
  if (lineage.origin && !pins.empty() && SourceOf(pins.back(), last.manifest()) != lineage.id) {
    request.rivalled_from = lineage.own_from;
  }
  // The last backup may have been killed between its root and its sweep.
  CO_RETURN_IF_ERROR(co_await SweepIfUnrivalled(before));
  CO_ASSIGN_OR_RETURN(Backups backups, co_await ResumeOrStartOver(client, ts, before));

  client::Pin changes_pin(client);
  CO_ASSIGN_OR_RETURN(const bool has_changes,
                      co_await HoldChanges(client, request, last.manifest(), trail, changes_pin));
  if (has_changes) request.trail = trail;
  CopyTally tally;
  Result<Backups> after = co_await RunStages(client, request, backups, options.save_every, tally);
  if (changes_pin.held()) std::ignore = co_await changes_pin.Release();
  if (has_changes && after.Is(ErrorCode::kTooOld)) {
    spdlog::warn("this backup must scan every key, since {}", after.error().message);
    request.trail.reset();
    after = co_await RunStages(client, request, backups, options.save_every, tally);
  }
  CO_ASSIGN_OR_RETURN(backups, std::move(after));
  if (!backups.unrivalled.ok()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the backup at {} is saved, but may not count if another ran at the same "
                        "time, since {}",
                        ts, backups.unrivalled.error().message);
  }
  if (const Status pruned = co_await PruneSegments(*backups.checkpoint); !pruned.ok()) {
    spdlog::warn("some of the backup store's old changes stay for now: {}", pruned.error().message);
  }
  const std::vector<Pin>& kept = backups.checkpoint->manifest().cut.state.pins;
  co_return BackupReport{PointOf(*std::ranges::find(kept, ts, &Pin::ts)), request.setup.lead,
                         tally.counts, /*scanned=*/!request.trail};
}

}  // namespace

Task<Result<Backups>> OpenBackups(Storage storage) {
  CO_ASSIGN_OR_RETURN(Backups backups, co_await LoadAndVouch(storage));
  if (!backups.latest.ok()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "no backup was made, as it could replace one that is hidden: {}",
                        backups.latest.error().message);
  }
  if (backups.root.number == 0) {
    CO_RETURN_IF_ERROR(co_await WriteFirstRoot(*storage.store, storage.cluster, {}, {}, {}, {}));
    CO_ASSIGN_OR_RETURN(backups, co_await LoadBackups(storage));
  }
  const Status whole = co_await CheckNothingIsLost(backups);
  if (whole.ok()) co_return backups;
  co_return co_await OvertakenOr(*backups.checkpoint, whole.error());
}

Task<Result<BackupReport>> Backup(client::Client& client, Store& store, BackupOptions options) {
  CO_ASSIGN_OR_RETURN(const client::Info info, co_await client.StayWithCluster());
  CO_ASSIGN_OR_RETURN(const Lineage lineage, ParseLineage(info));
  CO_ASSIGN_OR_RETURN(const ClusterId id, co_await ClaimBackupStore(store));
  OwnedStore owned(store, kBackupIdName, id);
  const OfflineStorage storage(owned, id);
  CO_ASSIGN_OR_RETURN(Backups before, co_await OpenBackups(storage.get()));

  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take(options.when));
  Result<BackupReport> report = co_await BackupPinned(client, lineage, ts, before, options);
  if (report.Is(ErrorCode::kNotFound) || report.Is(ErrorCode::kUnavailable) ||
      report.Is(ErrorCode::kCorrupt)) {
    // A backup that is neither the last nor this one may have swept what this one was reading.
    const Result<Backups> newest = co_await LoadBackups(storage.get());
    if (newest.ok() && newest->checkpoint->cut_ts() > before.checkpoint->cut_ts() &&
        newest->checkpoint->cut_ts() != ts) {
      report = Overtaken();
    }
  }
  std::ignore = co_await pin.Release();  // If this fails, the pin soon expires.
  // If the store has been replaced, that is why an object was missing, or why the backup is gone.
  const Status still_owned = co_await owned.Check();
  if (still_owned.Is(ErrorCode::kCorrupt)) co_return still_owned.error();
  // Last, since a timestamp could fall below the horizon meanwhile.
  co_await HealAll(store);
  co_return report;
}

}  // namespace varve
