# A node that outlived its store destroyed the cluster restored there

State: fixed

Cost: one get beside each create (in parallel, so a commit waits no longer than for its create), one before each delete, two around each root, and one a second on each node

Found by the independent review of the log. A store was lost, a backup was restored under its URL, and one old node was
still running. It found its next slot empty, fenced it, led, acknowledged writes that nobody could read, and swept away
the new cluster's manifests, tables and log. A bucket made again with `init` goes the same way.

A process read the store's id only at its start. Now every write of a node goes through `OwnedStore`, which reads the id
back. So no write that arrives after the store has changed hands is acknowledged, and the node exits, saying why.

A check on a timer was rejected: a store can be replaced within any interval that is cheap enough to be worth having.

A pause can still fall between a check and the request that it allows.

- A sweep lists, checks, and then deletes what it listed. Tables, blobs, manifests, records and filler all have nonces in
  their names, so those names are not in any other store.
- A stray record fails the new cluster's checksums, and a candidate no longer takes it for a later epoch.
- Roots have [the cluster's id in their names](old-root-names.md). A stray one is also found by a second check, and taken back.

Tests: `tests/e2e/durability/test_own_store.py`, `tests/custody/owned_store_test.cc`, and `RecordOfAnotherClusterIsNoLaterEpoch`.
