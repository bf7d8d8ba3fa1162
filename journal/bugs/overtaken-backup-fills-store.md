# The loser of two backups left all that it wrote

State: fixed

Cost: each sweep of a backup lists every table and blob

A model-made test of backups overlapped two, in a store of over 900 blobs. The slower uploaded after the winner's sweep, and left 190 MiB. Every later backup got `FULL`.

**Cause.** A backup cleaned up only if it failed before its root. The next one's sweep listed one stripe of the store, and a failed backup never moves on to another.

**Fix.** A backup looks for a winner before it saves its manifest, and its sweeps list everything. The first attempt deleted the uploads after any lost commit. That was unsafe: a backup is also
told that it lost if its root stood and a later backup has already built on it. The second had the loser sweep, which its own manifest prevented.

**Test.** `test_an_overtaken_backup_deletes_what_it_wrote` in `tests/e2e/backup/test_backup_garbage.py`.
