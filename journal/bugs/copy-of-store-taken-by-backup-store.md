# A backup store took a copy of the cluster's store for the cluster

State: fixed

Cost: The cluster's state grows by up to 600 bytes, and `INFO` by one field. After 32 changes of leader since its last backup, a cluster needs `--not-a-copy` once. So does one whose last backup recorded no leader, is below the horizon, and has had its newest row changed.

The documents listed this as a limit. A staging copy has the same id, and rows that it lacked passed for deleted. Its backups then pushed out the original's.

Every epoch has a random nonce, and a copy elects its own leader. The cluster's state now keeps the last 32 with their first timestamps, and a backup records the one in effect at its timestamp. A cluster that had another then is refused. Walking the
fences in the cluster's store would reach any depth, but `backup` does not use that store.

A copy made after the newest backup descends from it as truly as the original does, so the first of them to back up is taken, and no backup is harmed.

A cluster that had forgotten that leader was at first taken too. It is now refused, unless the operator says that it is the original. Remembering more would only move the limit, and the state is written to the log whenever it changes. Nor can that list simply grow: 0.3.0 takes a state with more than 32 for damaged, so a rolling upgrade would stop its nodes.

A tester of the operator's tools then found the other side open: a backup that recorded no leader took any copy. That is every backup of c7f69b5, and one at a
pin that is older than 32 leaders. The rows must now show it, as for a backup that names no cluster, which costs one scan of the keys. That is exact while the
backup is above the horizon. Below it, a row that the copy lacks looks the same as one that the original has deleted, so at first a copy passed if it shared any row that
was new in that backup. Now the cluster must still have the backup's newest row, since whoever has that has had all the others. Otherwise it needs `--not-a-copy` once.
Asking every upgraded cluster for the flag was rejected, since it would stop every scheduled backup, also where the rows leave no doubt.

Tests: `test_copy_of_the_clusters_store_is_refused` in `tests/e2e/backup/test_backup_lineage.py`, and `tests/e2e/backup/test_backup_of_a_copy.py`.
