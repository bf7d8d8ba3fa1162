# Running nodes acknowledged writes in a store that had been rolled back

State: fixed

Cost: Up to 20 more one-byte gets a second on the leader, and 2 on a follower. A create that is answered 250 ms after the id is followed by another reading. A node exits if its newest record alone is lost, where a checkpoint might have covered it.

The second independent review of the operator's tools found it. MinIO came back from a snapshot while the nodes waited for it. They went on beyond a gap in the log, which no restart could read, and the next sweep
deleted the snapshot's own manifest. A node read back only the store's id, which a rollback keeps.

Beside the id it now looks for the last record that it applied, at most ten times a second, and stops for good if that is lost. It also looks for the one that the last check found, since the newest may have been written after
the rollback. Deletes and roots wait for that check, so the snapshot stays sound. A record that was under way, and has landed beyond the gap, is deleted. If the node dies first, put the snapshot back again.

Reading the record with every create was rejected for its cost. So if a store is swapped with no pause of a quarter of a second, the writes of about 100 ms more are acknowledged before the nodes stop.

Tests: `Rollback` in `tests/custody/rollback_test.cc`, and `test_running_nodes_acknowledge_nothing_after_it` in `tests/e2e/durability/test_rollback.py`.
