# A backup that ended during a restore deleted what the restore needed

State: fixed

Cost: none

The documents listed this as a limit. A backup's compaction moves rows, and its sweep deletes the old objects, so the restore failed.

After a failure, a restore now looks for a newer root, and goes on from its last key in that checkpoint. If the backup that it is restoring has
been pushed out, it says so. A restore only reads the backup store, so it cannot pin one.

Test: `test_a_restore_outlasts_a_backup_that_moves_its_rows` in `tests/e2e/backup/test_backup_races.py`.
