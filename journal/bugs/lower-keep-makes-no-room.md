# A lower `--keep` did not help a full backup store

State: fixed

Cost: a backup store holds a step of compaction's room as filler, as a cluster's store does. That is about a tenth of a store of 100 MB, as much again for one of under 1 MB, and a few hundred MB for a large one.
A backup that is given a lower `--keep`, finds the store full and then fails may have dropped the backups beyond that number.

**Found by** a model-made test of the tools.

**Cause.** Old backups were dropped only by the root of a new one, so a store with no room for the changes could never shrink.

**Fix.** After `FULL`, compaction plans as if the store had only the newest `--keep` backups. They are dropped by the root of the first step that fits, so if none fits, none is dropped.
This happens only if `--keep` was given, and drops nothing that success would have kept. No order of steps can both make the room and keep those backups through a kill.

| Also needed | Why |
| --- | --- |
| A step's room in the reserve | Small changes fill a store until less is free than one table. |
| Blobs that grow with the tree, as tables do | With 600 values of 10 kB in one blob, the backups were dropped and nothing was freed: the blob's live half was more than a step may move. |

**A mistake.** At first every store held a step's room. A model-made test of the fix found that beside 0.3.0's large blobs this was a quarter of a store of 16 MB, and backups that used to fit got `FULL`.
A tree with an object of over twice the size that it would be given now holds none (`test_no_step_is_held_for_a_blob_that_is_most_of_the_store`).

**What is left.** A store that an earlier release filled has no reserve, and needs room for one step before this helps. Its blobs of 32 MiB may be too large for a step until the store has about 500 MB.

**Tests.** `test_a_lower_keep_makes_room` and `test_a_lower_keep_drops_nothing_if_no_step_fits`, in `tests/e2e/space/test_full_backup_store.py`.
