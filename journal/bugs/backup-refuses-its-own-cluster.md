# A backup store refused the cluster that made its newest backup

State: fixed

A model-made test of everyday use took a backup `--at -5m` of a younger cluster. The next backup exited with 2, as for a copy of the store.

**Cause.** A backup records who led at its timestamp. Nobody had, and there were no rows to compare either.

**Fix.** It then records the newest leader. Clusters that have both had that leader share all that came before. One mark for "before any leader" was rejected, since a
copy that was made under 0.1.0, which noted no leaders, would share it.

**Test.** `test_a_backup_from_before_the_first_leader_is_followed_by_its_cluster_alone` in `tests/e2e/backup/test_backup_of_a_copy.py`.
