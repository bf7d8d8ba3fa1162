#pragma once

#include <string>

#include "admin/changes/restore_point.h"
#include "base/task.h"
#include "catalog/identity.h"

namespace varve {

struct RestoreReport {
  Timestamp ts;
  uint64_t rows = 0;
};

// Fails with kInvalid if the store has no backup.
Task<Result<BackupList>> ListBackups(Store& backups);

struct RestoreOptions {
  // LATEST, a timestamp, a date or an age.
  std::string at = "LATEST";
  // The operator knows that the cluster only seemed ahead at its newest backup.
  bool backup_clock_was_slow = false;
};

// Makes a new cluster in an empty store, from a backup (G3). Rows keep their versions, the horizon
// is the backup's timestamp, and the root is written last. `url` is as for FindSite.
Task<Result<RestoreReport>> Restore(Store& backups, RestoreOptions options, Store& store,
                                    Identity identity, std::string url = "");

}  // namespace varve
