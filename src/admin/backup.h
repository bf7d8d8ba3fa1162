#pragma once

#include <optional>
#include <string>

#include "admin/backup_store.h"
#include "admin/change_copier.h"
#include "admin/changes/trail.h"
#include "client/client.h"
#include "store/store.h"

namespace varve {

inline constexpr size_t kBackupsKeptByDefault = 7;

struct BackupOptions {
  // As PIN takes it.
  std::string when = "LATEST";
  // How many backups the store is to keep, this one included. If this is given, a store that is
  // full and already has more drops those first.
  std::optional<size_t> keep;
  // The operator's word, for a cluster that has forgotten who led it at the last backup.
  bool not_a_copy = false;
  // The operator's word that this cluster, restored from the store, replaces the one backed up
  // there. It is an id, so that it gives no right to another cluster that runs the same job.
  std::optional<ClusterId> take_over;
  // How often a store's first backup saves its progress, for a later one to go on from.
  Duration save_every = 1min;
  // The cursor that a follower has, or is about to set. It shows that the store is followed.
  std::string follower_cursor;
};

struct BackupReport {
  Point point;
  Duration lead{};  // As in ClusterSetup.
  CopyCounts counts;
  bool scanned = true;  // Otherwise it read only the changes, and has not counted the rows.
};

// For a store that is about to be added to. Fails if it has lost an object, or may hide a backup.
// Gives a new store a root before it has any backup, so that the loss of that backup's root cannot
// look like an attempt that failed.
Task<Result<Backups>> OpenBackups(Storage storage);

// Adds a running cluster's state at one timestamp to an empty store or a backup store, under a pin
// (G3). The root is written last, so a backup that fails leaves the earlier ones as they were.
// Before it writes, it refuses a store that is another cluster's or has lost an object. The client
// must have discovered the cluster.
Task<Result<BackupReport>> Backup(client::Client& client, Store& store, BackupOptions options);

}  // namespace varve
