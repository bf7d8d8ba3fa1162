# A restored cluster with no new rows was refused after 0.1.0 had backed it up

State: fixed

Cost: none

The independent review of backups found it.
The proof by rows wanted a shared version later than the cluster's origin, even if the backup had none. An origin in the same store now
counts against a cluster only if the newest backup has a later row.

Test: `test_unnamed_backup_takes_the_quiet_cluster_that_made_it` in `tests/e2e/backup/test_backup_lineage.py`.
