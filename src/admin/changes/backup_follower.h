#pragma once

#include <optional>
#include <string>

#include "admin/backup.h"
#include "admin/backup_store.h"
#include "admin/changes/segment_store.h"

namespace varve {

// Keeps a backup store a few seconds behind a cluster. It saves the change feed as segments, which
// go on from a backup, and makes a new backup now and then so that old segments can go. All that
// it needs after a restart is in the store, and a cursor holds the cluster's history until then.
class BackupFollower {
 public:
  // `every` is the time from one backup to the next.
  BackupFollower(client::Client& client, Store& store, BackupOptions options, Duration every)
      : client_(client), store_(store), options_(std::move(options)), every_(every) {}

  // Once it has begun to follow, it outwaits every failure but a refusal or damage. Gives the last
  // timestamp that it has saved.
  Task<Result<Timestamp>> Run();

  // Makes Run end once it has saved all that has been acknowledged. False if it cannot do so now.
  bool Finish() {
    finishing_ = true;
    return following_;
  }

 private:
  // Where the saved changes end.
  struct Position {
    Point point;
    DateRecorder dates;
  };

  static Position StartAt(Point backup, Duration lead);

  Task<Result<Timestamp>> FollowUntilFailure();
  // Where it might go on from, oldest first: the last segment, and the backups since its cursor.
  Task<Result<std::vector<Position>>> FindEnds(const Checkpoint& backups);
  // Unset unless the cluster's history passes through the end of what is saved, and is still there.
  Task<Result<std::optional<Position>>> Resume(const Checkpoint& backups);
  Task<Result<Position>> StartAfresh();
  void WarnOfGap(Timestamp start) const;
  Task<Result<BackupReport>> BackUp(client::Client& client, std::string when);
  Task<Status> Hold(client::Client& client, const Position& position);

  Task<Result<Timestamp>> SaveChanges(Storage storage, Position position);
  Task<Status> Save(client::Client& client, Storage storage, Position& position, Point until,
                    RowBatch rows, Duration undated);
  // Makes each backup when it is due. It ends if the store stops being this cluster's.
  Task<Result<Timestamp>> TendBackups(Storage storage);

  client::Client& client_;
  Store& store_;
  BackupOptions options_;
  const Duration every_;
  ClusterId cluster_;
  std::string cursor_;
  // Where the store's changes end, once that is known.
  std::optional<Timestamp> saved_ts_;
  bool found_full_ = false;  // By the last attempt to follow.
  Instant made_room_at_ = kLongAgo;
  bool has_followed_ = false;
  bool following_ = false;
  bool finishing_ = false;
};

}  // namespace varve
