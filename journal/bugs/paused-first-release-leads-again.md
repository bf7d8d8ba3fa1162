# A paused candidate of the first release led again, long after an upgrade

State: fixed

Cost: a store that 28b78c3 made keeps that build's roots for good, as it did under that build

A model found it by reading that build's code for the [migration](../migration.md), and then showed it with real processes on MinIO.

A candidate of 28b78c3 was paused with its fence in flight, and its leader went on. The store was upgraded, and the new cluster collected the
slot. After 256 roots it deleted the old roots too. The fence then landed. The candidate's search for a newer root ended at the first gap, so it
never learnt that the slot had been collected. It led, and acknowledged a write that no other node would read. Release 0.2.0 deleted the same
roots, and marked only root 2, which stops a node that starts but not one that knows a later root.

Such a store now keeps its roots of version 1, and the one after them. So that search always ends at a root that the old build refuses. Roots that
c7f69b5 or 0.2.0 has already deleted stay deleted.

Tests: `LeadAPausedNodeOfTheFirstReleaseToOneThatItRefuses`, and `test_paused_candidate` in `tests/e2e/try_old_nodes.py`, which needs the old build.
