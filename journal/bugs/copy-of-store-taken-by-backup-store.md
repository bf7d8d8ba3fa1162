# A backup store took a copy of the cluster's store for the cluster

State: partly fixed

Cost: The cluster's state grows by up to 600 bytes, and `INFO` by one field.

The documents listed this as a limit. A staging copy has the same id, and rows that it lacked passed for deleted. Its backups then pushed out the original's.

Every epoch has a random nonce, and a copy elects its own leader. The cluster's state now keeps the last 32 with their first timestamps, and a backup records the one in effect at its timestamp. A cluster that had another then is refused. Walking the
fences in the cluster's store would reach any depth, but `backup` does not use that store.

Two cases remain. A copy made after the newest backup descends from it as truly as the original does, and the first of them to back up is taken. After over 32 changes of leader since the newest backup, rows decide, as before.

Test: `test_copy_of_the_clusters_store_is_refused` in `tests/e2e/test_backup_lineage.py`.

Expected to fail: `test_a_copy_of_the_store_is_refused_after_many_leaders` in `tests/e2e/test_open_gaps.py`.
