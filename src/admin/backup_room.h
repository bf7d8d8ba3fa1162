// How a backup store that is short of room gets some back. None of it changes which backups it has.
#pragma once

#include "admin/backup_store.h"

namespace varve {

// Of an attempt that failed before it saved its manifest.
Task<> DeleteUploads(const Checkpoint& last, Timestamp ticket);

// Holds room for the manifests and roots that freeing more takes, if there is any to hold.
Task<> KeepReserve(const Checkpoint& last);

// Gives up the reserve, and deletes what killed backups have left. One of them may only be slow, so
// a root first makes sure that it fails. That is why this waits until the store is full.
Task<Result<Backups>> ClearLeftovers(Backups before);

// Compacts as far as there is room to. Each step has a root, and so frees its input for the next.
Task<Result<Backups>> CompactInSteps(Backups backups);

}  // namespace varve
