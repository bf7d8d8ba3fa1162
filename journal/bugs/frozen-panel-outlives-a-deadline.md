# With deputies, a thawed leader showed a write absent after its deadline

State: fixed

Cost: while a write with `NOTAFTER` is on its way to the store, fresh reads wait for the store despite deputies, unless the leader's clock counts freezes. In a stall they then end at once, not at the deadline.

**Found by** a model-made test of the core. Three nodes on one machine were frozen with their clocks for 10 s, just after a write with a deadline of 1 s. A `GET` after the thaw lacked it, and a later one had it.

**Cause.** The leader learns of such a freeze from the store's date, and a deputies' vouch brings none. It also settled whether a write was overdue as it applied it, which may be just before the date arrives.

**Fix.** Only a look at the store proves a read while such a write is out. No cheaper test exists, since a freeze can come at any moment and no frozen clock shows it. Whether applied writes are overdue is asked with each proof.

**Test.** `LateLanding.HoldsUpReadsThoughTheWallClockWasFrozenToo`.
