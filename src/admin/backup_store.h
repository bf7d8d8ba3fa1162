// A backup store holds roots, manifests, tables and blobs as a cluster's store does, but no log and
// no `cluster` object, so it cannot be served. Its tree has each key's version as of each backup,
// and the manifest's pins are the timestamps of the backups that it keeps, oldest first. A
// pin's id is that of the cluster that was backed up. A tree with no pins is an unfinished first
// backup: the rows at the manifest's timestamp, up to the tree's last key.
#pragma once

#include <memory>
#include <optional>

#include "base/task.h"
#include "catalog/roots.h"
#include "layers/checkpoint.h"

namespace varve {

// The id that the store's checksums cover. Fails with kNotFound if it is not a backup store, and
// with kCorrupt if it may be one that has lost its id.
Task<Result<ClusterId>> LoadBackupId(Store& store);

// The same, but makes a backup store of an empty one. Fails with kInvalid if it holds anything
// else.
Task<Result<ClusterId>> ClaimBackupStore(Store& store);

// The newest root and its checkpoint, which has no pins before the first backup has finished.
struct Backups {
  Root root;
  std::shared_ptr<const Checkpoint> checkpoint;
  // After a commit: why the store may have hidden a rival, whose root could yet replace this one.
  Status unrivalled = kOk;
  // After LoadAndVouch: why the store may be hiding a later root.
  Status latest = kOk;
};

// Fails with kCorrupt, naming the object, if the store has lost either. Older roots do not matter.
// Nor does a stray: the root of a backup to an earlier store in this place, which landed late.
Task<Result<Backups>> LoadBackups(Storage storage);

// In a store that can hide objects, each manifest has an empty object as its voucher, which is made
// before its root and erased before the next. So a voucher shows that no later root is hidden.
std::string VoucherName(CheckpointRef manifest);

// As LoadBackups, and sets `latest`, by the voucher or else by a clean report of the drives.
Task<Result<Backups>> LoadAndVouch(Storage storage);

// For a root that is missing or unsound: whether the store never had one of its own by that number.
Task<Result<bool>> WasPassedOver(const Backups& backups, int64_t number);

// Fails with kCorrupt, naming the object, if the store lacks any root, table or blob, or has one of
// the wrong size. A new backup shares most of those without reading them.
Task<Status> CheckNothingIsLost(const Backups& backups);

// The cluster that one of a manifest's backups is of. Release 0.1.0 did not record it.
std::optional<ClusterId> SourceOf(const Pin& backup, const Manifest& manifest);

}  // namespace varve
