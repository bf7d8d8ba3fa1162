# An age left out a freeze, if the lead changed at the thaw during a dispute

State: fixed

Cost: one more field in the cluster's state.

**Found by** a tester of the fix for [ages after a freeze](age-after-whole-cluster-freeze.md).

**How it showed.** The store's clock already disagreed with the nodes'. All nodes were frozen for 20 s with their clocks, and a follower thawed first
and took over. `GETAT -6s` then gave a value that had been replaced 22 s before.

**Cause.** A new leader's watch on the store's clock starts after the thaw, so it shows no loss. Ordinarily its first batch opens a dispute, which stops
ages too. With one already open, nothing did.

**Fix.** During a dispute the log keeps how far the store's clock is ahead. A new leader that finds it over a second further ahead stops ages there.

| Option | Verdict |
| --- | --- |
| Stop ages at every change of leader in a dispute | Rejected. With a store whose clock is simply wrong, each `STEPDOWN` would refuse all longer ages. |
| Followers keep a watch of their own | Rejected. They seldom hear the store's date, and the allowance for drift would soon hide any freeze. |

**Test.** `TakeoverDuringADispute`.

The same tester saw that `test_frozen_cluster.py` was too kind. The store's date was carried forward on `CLOCK_MONOTONIC`, which the tests do not hold back, so it
showed a freeze before any request. It is now carried on `CLOCK_BOOTTIME`, like everything that it is compared with.
