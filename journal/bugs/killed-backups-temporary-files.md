# A killed backup's half-written files stayed for good in a directory

State: fixed

Cost: the backup that meets the full store still fails, and each create that does lists `.tmp/`

**Found by** a tester of the tools. Three kills left 104 MiB in `.tmp/` on a volume of 180 MiB, and every later backup of 95 MiB got `FULL`.

**Cause.** A process removed a temporary file only once it had itself watched it stand still for a minute. Most incremental backups end sooner, and nothing else runs in a backup store.

**Fix.** A create that finds the store full removes the temporary files that are a minute old. It goes by the file system's own clock, since a node's fast one once removed live files.

**Tried, and not kept.** [A lock on each temporary file](../patches/locked-temporary-files.patch) let any process remove a dead writer's at once. A tester found that `restore --list` then deleted the live files of earlier releases,
which take no lock, and failed their backups. On NFS without locks, nodes would have done the same to each other.

**Test.** `test_a_killed_backups_temporary_file_fails_one_backup_at_most` in `tests/e2e/space/test_no_room.py`

## In a cluster whose nodes keep restarting

The model-made audit of features, seed 5109 at cdc4f304, restarted every node more often than once a minute. A killed leader's half-written table then kept a purged value for two minutes and six `PURGE`s.

Now each sweep also removes what is a minute older than a file that its process has created since the last sweep. That costs no request, and a tool that only reads has no such date.
If the file system's clock is stepped a minute ahead, a file that is being written may be removed, and its writer starts again.

**Test.** `TemporaryFiles.ThatAreAMinuteOldAreRemovedByANewProcessOnceItWrites`
