# A leap of the clocks put lost writes outside the span that a takeover named

State: fixed before its release

Cost: none

**Found by** a [model-made review](../review-of-durable-deputies.md), on real processes, before the mode was released.

**How it showed.** With `durability deputies`, the store was cut off, and all the nodes' clocks then stepped 120 s forward. The panel went on acknowledging writes. Its disks were wiped,
and `takeover --accept-loss` named 45 s of timestamps. Outside them 3,878 acknowledged rows were gone, their timestamps were not refused, and new writes got lower ones.
A follower that had been paused kept the lost rows, since the new checkpoints ended before what it had applied. It later exited at every start, blaming the store.

**Cause.** The takeover ended the span at the store's date, corrected by the difference of the clocks that the log last showed. The leap was logged only in the tail that was lost.

**Fix.** The bound no longer rests on a clock. A panel confirms no batch that is over 30 s beyond the last confirmed record, so the first batch after such a leap waits for the store.
The takeover names those 30 s, counted from the last record that it has read, whether or not a later one confirms it. The store's date, its slack and a wait of 2 s are gone from it.

**Tests.** `ClocksLeap.*` in `tests/scenarios/deputies/recovery_test.cc`. Both fail without the fix.
