# A backup met a damaged value, and still succeeded

State: fixed

Cost: backups to a damaged store fail until the object is put back, or a new store is used

A model-made test of the operator's tools flipped one bit of a large value in a backup store. The next backup read that value, to move
it out of a blob that was mostly dead. It logged a warning, exited with 0 and pushed out an older backup. `restore` then gave `CORRUPT`.

**Cause.** A backup runs the leader's compaction, which leaves an unreadable value in place because a leader must go on.

**Fix.** Each job says what an unreadable value means to it. A backup's job fails, before any root is written.

| Option | Why not |
| --- | --- |
| Ask `DrainHasStalled` after the compaction | It misses a small value that was to move into its row, and cannot name the blob |
| Fetch the value from the cluster again | The cluster may no longer have that version, and the older backups would stay damaged in silence |

**Test.** `test_a_backup_that_meets_a_damaged_value_fails_until_it_is_put_back` in `tests/e2e/backup/test_backup.py`. It replaces a
test that demanded the success.
