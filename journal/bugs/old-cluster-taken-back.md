# A replaced cluster took its backup store back

State: fixed

Cost: A cluster that release 0.1.0 restored is refused by a store whose newest backup names another cluster.

The independent review of backups found it.
A cluster was restored, and its backups pushed out those of the old one. The old one came back, its scheduled backup
exited with 0, and the only backup of the new rows was gone.

The only record that a cluster had been replaced was its id on a kept backup. Without one, rows decided, and a cluster
shares rows with the one that replaced it.

The fix removes a mechanism. If the newest backup names a cluster, only that one, or one whose origin is that backup, is
taken. A list of replaced clusters in the manifest was the other design. It would not have covered stores that are already
written, and it is not needed.

Test: `test_replaced_cluster_is_refused_once_its_backups_are_gone` in `tests/e2e/backup/test_backup_lineage.py`.
