// A backup store holds roots, manifests, tables and blobs as a cluster's store does, but no log and
// no `cluster` object, so it cannot be served. Its tree has each key's version as of each backup,
// and the manifest's pins are the timestamps of the backups that it keeps, oldest first.
#pragma once

#include <memory>

#include "base/task.h"
#include "layers/checkpoint.h"

namespace varve {

// The id that the store's checksums cover. Fails with kNotFound if it is not a backup store.
Task<Result<ClusterId>> LoadBackupId(Store& store);

// The same, but makes a backup store of an empty one. Fails with kInvalid if it holds anything
// else.
Task<Result<ClusterId>> ClaimBackupStore(Store& store);

// The checkpoint of the newest root. Before the first backup has finished, one with no pins.
Task<Result<std::shared_ptr<const Checkpoint>>> LoadBackups(Storage storage);

}  // namespace varve
