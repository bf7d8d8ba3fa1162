# `PURGE` left a key in indexes and timers, and values in a `--log-dir`

State: fixed before its release

Cost: `PURGE` reads the keys of all timers, and of the indexes' tables that have ended entries. Each node with a `--log-dir` reads and zeroes it, and takes no batch meanwhile.

**Found by** a model-made reading of what `PURGE` leaves.

**How it showed.** After `OK`, a search of the bytes found the key in tables, in manifests and in every node's cache. A value stayed in the `--log-dir` of a former seat for good, and on a live seat if its group had been long.

**Cause.** It rewrote only the space of rows, and cleared only the caches. A write that does not read its key also leaves the old timer set, so no merge drops that before it is due.

**Fix.** [Erasing](../erasing.md) has the design.

**Tests.** `Purging.ErasesAKeyFromTimersAndIndexesAndSparesItsNeighbours` and `PurgingSeats.LeavesNoValueOnASeatOrAFormerOne` fail without it. `Seat.AScrubLosesNothingToAppendsOrAPowerCut` and `PurgingSeatsAmidPowerCuts` show that the zeroing loses no write.
`test_a_deleted_value_leaves_every_log_dir` searches real files.
