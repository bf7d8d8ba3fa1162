// Which instants a backup store can restore, and which one `--at` means.
#pragma once

#include <string>
#include <vector>

#include "admin/changes/segment_store.h"

namespace varve {

// Every timestamp from one to the other can be restored.
struct FollowedSpan {
  Timestamp from;
  Timestamp until;
  Timestamp dated_until;  // The last date that can.
};

struct BackupList {
  // Both are oldest first.
  std::vector<Timestamp> timestamps;
  std::vector<FollowedSpan> spans;
  // Why the store may have, or have had, something later.
  Status complete = kOk;
};

// A backup, and the changes that lead from it to `ts`.
struct RestorePoint {
  Pin backup;
  Trail trail;
  Timestamp ts;
};

class RestorePoints {
 public:
  // `backups` has at least one. `latest` is why the store may be hiding a later root.
  static Task<Result<RestorePoints>> Find(std::shared_ptr<const Checkpoint> backups, Status latest);

  const BackupList& list() const { return list_; }

  // `when` is LATEST, a timestamp, a date or an age.
  Task<Result<RestorePoint>> Choose(std::string when) const;

  // The newest that the store has, without the cursors of its own followers.
  Task<ClusterSetup> NewestSetup() const;

 private:
  explicit RestorePoints(std::shared_ptr<const Checkpoint> backups)
      : backups_(std::move(backups)) {}

  const std::vector<Pin>& pins() const { return backups_->manifest().cut.state.pins; }
  Trail TrailOf(size_t backup) const { return TrailFrom(segments_, PointOf(pins()[backup])); }
  void MakeList();
  Result<RestorePoint> At(Timestamp ts, std::string_view when) const;
  Task<Result<RestorePoint>> AtDate(Timestamp date, std::string when) const;
  Error NoneAt(std::string_view when) const;

  std::shared_ptr<const Checkpoint> backups_;
  std::vector<Segment> segments_;
  BackupList list_;
};

}  // namespace varve
