# A killed backup's half-written files stayed for good in a directory

State: fixed

Cost: one `flock` for each object that is written to a directory

**Found by** a tester of the tools. Three kills left 104 MiB in `.tmp/` on a volume of 180 MiB, and every later backup of 95 MiB got `FULL`.

**Cause.** A process removed a temporary file only once it had itself watched it stand still for a minute. Most incremental backups end sooner, and nothing else runs in a backup store.

**Fix.** A writer locks its file, and a file with bytes and no lock is removed at once. The minute remains for paused writers, empty files and folders.
A writer of an earlier release takes no lock, so it may find its file gone, and then writes it again. Going by the files' dates was rejected, since a fast clock once removed live files that way.

**Tests.** `TemporaryFiles.AreRemovedAtOnceIfTheirWriterHasGone`, and `test_a_node_with_a_fast_clock_spares_live_temporary_files` in `tests/e2e/test_unsafe_stores.py`, whose stand-in for a writer now holds the lock.
