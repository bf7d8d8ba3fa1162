# The loss of the log's last records was silent

State: fixed

Cost: one thread, and one small write to the cache directory every 100 ms, never synced

A known limit, shown by the review of known bugs: with the last seven records removed, three nodes that had kept their
disks served an old value, and said nothing. What they knew of the log's length was only in memory.

Each node now notes the last record that it applied in `--cache-dir`. At its start that record must be in the store, or be
covered by the newest root's checkpoint. Otherwise it exits with `CORRUPT`, and says which file to delete to accept the
loss. The note's checksum covers the cluster's id, and nothing else reads it, so an old, torn or foreign one is harmless.

It is only a witness. It trails by up to 100 ms, a node with no `--cache-dir` has none, and `verify` cannot see it.

Tests: the last part of `tests/e2e/durability/test_own_store.py`.
