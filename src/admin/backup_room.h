// How a backup store that is short of room gets some back.
#pragma once

#include "admin/backup_store.h"

namespace varve {

// Deletes the uploads of an attempt that failed before it saved its manifest, and gives the cause.
Task<Error> Abandon(const Checkpoint& last, Timestamp ticket, Error error);

// Deletes the uploads under a tree's own ticket that it has merged away. No root names it yet.
Task<Status> DeleteSpentUploads(const Checkpoint& unsaved);

// Deletes what killed backups have left. One of them may only be slow, so a root first makes sure
// that it fails. That is why this waits until the store is full.
Task<Result<Backups>> ClearLeftovers(Backups before);

// Reads every table and value, and fails with kCorrupt, naming the object, if one is damaged.
Task<Status> CheckSound(const Checkpoint& last);

// For a store that has no room for its follower's changes. Drops all but the newest `keep` backups,
// with the changes that go on from them, and then compacts.
Task<Result<Backups>> MakeRoomForChanges(Backups backups, size_t keep);

// Compacts as far as there is room to. Each step has a root, and so frees its input for the next.
// The first step that fits drops all but the newest `keep` backups.
Task<Result<Backups>> CompactInSteps(Backups backups, size_t keep = SIZE_MAX);

}  // namespace varve
