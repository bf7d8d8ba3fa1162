#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "catalog/identity.h"

namespace varve {

struct BackupList {
  std::vector<Timestamp> timestamps;
  // Why the store may be hiding a later one.
  Status complete = kOk;
};

struct RestoreReport {
  Timestamp ts;
  uint64_t rows = 0;
};

// The timestamps of the backups that a store keeps, oldest first. Fails with kInvalid if there are
// none.
Task<Result<BackupList>> ListBackups(Store& backups);

struct RestoreOptions {
  // Which backup: LATEST, a timestamp or a date.
  std::string at = "LATEST";
  // The operator knows that the cluster only seemed ahead at its newest backup.
  bool backup_clock_was_slow = false;
};

// Makes a new cluster in an empty store, from a backup (G3). Rows keep their versions, the horizon
// is the backup's timestamp, and the root is written last. `url` is as for FindSite.
Task<Result<RestoreReport>> Restore(Store& backups, RestoreOptions options, Store& store,
                                    Identity identity, std::string url = "");

}  // namespace varve
