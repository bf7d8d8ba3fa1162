# A node served an empty cluster in place of its own

State: fixed

Cost: one synced write of a small file at each start. To move a node to an unrelated cluster, or to a second restore of the same backup, delete `confirmed` in its cache directory.

**Found by** a model-made review, on real processes. The store's volume was not mounted at boot, `init --if-needed` made a cluster in the bare folder,
and the node answered nil for a key that it had acknowledged.

**Cause.** The node's note of the last confirmed record held the cluster's id only in its checksum. Another cluster's note looked damaged, and damage was ignored.

**Fix.** The note names its cluster, and the node refuses any other, unless the store's `origin` says that it was restored from that one. It exits with 1, so
a service keeps trying, and recovers once the volume is mounted. Three more ways to the same answer are closed:

- The note was first written up to 100 ms after the node began to serve, and never synced. It is now synced first.
- A note that took over a second to read was ignored. The node still starts then, since a hung cache disk must not keep it down, but it stops when the note arrives.
- A node with a fresh disk would serve the empty cluster. So `up`, and `init --if-needed` with `--cache-dir`, do not make one beside a note.

A note of release 0.2.0 that is well formed, but fits neither the store's cluster nor its source, counts as another cluster's. Damage can look the same, and
costs a needless refusal once.

Accepting any restore from the same backup store was rejected. It would spare an operator who restores twice, but would let a node go back to the
abandoned first restore, which lacks all that the second has acknowledged.

What is left [cannot be closed](../first-init-on-an-unmounted-volume.md).

**Tests.** `tests/e2e/durability/test_other_cluster.py`, and `tests/custody/confirmed_note_test.cc` for old notes.
