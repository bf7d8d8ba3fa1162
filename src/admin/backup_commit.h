// How a backup becomes a backup store's newest. A root is named by its number alone, and MinIO can
// let a rival's create replace it. So each backup saves its manifest before it looks for a rival's
// root, and writes its root before it looks for a rival's manifest: one must see the other.
#pragma once

#include "admin/backup_store.h"

namespace varve {

// Each root closes this many tickets. An attempt draws one of them at random, so it can tell its
// own uploads from those of others, and the attempt that succeeds sweeps up after them all.
inline constexpr Duration kTicketsToARoot{int64_t{1} << 32};

// The same backups, under the next checkpoint's id.
Manifest Renumbered(Manifest manifest);

// Without all but the newest `count` backups.
Manifest Keeping(Manifest manifest, size_t count);

// For the uploads of an attempt to make `next` the newest.
Timestamp DrawTicket(const Manifest& next);

Error Overtaken();

// The last moment at which a loser knows that no root names its uploads.
Task<Status> SaveUnlessOvertaken(const Checkpoint& last, const Manifest& next);
// The same, with room from the reserve if there is no other.
Task<Status> SaveInLittleRoom(const Checkpoint& last, const Manifest& next);

// `error`, unless a newer root has come, whose sweep rightly deletes what only `last` needed.
Task<Error> OvertakenOr(const Checkpoint& last, Error error);

// Deletes what these backups do not need. Gives false, and deletes nothing, if a rival's root may
// yet replace theirs. Fails with kConflict if they are no longer the newest. Sets `unrivalled`.
Task<Result<bool>> SweepIfUnrivalled(Backups& backups);

// Makes a saved manifest the one after `last`'s, which fails every other attempt that began there.
// If it adds a backup, and another builds on that at once, this gives the other's.
Task<Result<Backups>> Commit(Backups last, Manifest manifest);

}  // namespace varve
