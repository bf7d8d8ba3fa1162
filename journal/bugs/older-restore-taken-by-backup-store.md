# A backup store took a cluster that 0.1.0 had restored from an older backup

State: fixed

Cost: Where 0.1.0 made the newest backup, the right cluster is refused if it has since replaced every row which that backup added.

The documents listed this as a limit. Any shared row passed for proof that a cluster came from the newest backup, if that named
no cluster, though an older backup holds such rows too.

The shared version must now be one that no earlier backup holds. If earlier backups have been pushed out, and none that
is kept is older than the newest row, it must be that row.

Test: `test_unnamed_backups_refuse_an_old_restore_of_an_older_one` in `tests/e2e/backup/test_backup_lineage.py`.
