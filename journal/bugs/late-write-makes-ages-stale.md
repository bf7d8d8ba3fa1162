# After a late write and a failover, ages were as stale as that write was late

State: fixed

Cost: none

**Found by** the simulator, once its check of late writes was [made stricter](../changed-tests-after-0.3.0.md#made-as-strict-again): seed 31002096 at 707e34e4. That was off by 0.4 s, which the promise allows. A scenario then made it 12 s.

**How it showed.** The nodes' clocks are a minute fast and are set right, so the cluster's stays ahead. The store holds a record for 15 s, and its leader dies just after it lands.
For 12 s after the next leader's first write, a read at `-1ms` gives the state from before the late record. The promise is at most 5 s.

**Cause.** An age leaves out a late batch until the cluster's clock has passed its close by its delay. But the delay is true time. A successor makes up lost time only as far as a wall clock bears it out,
so here its clock went on from the batch's close, and lived through the delay again. A leader's own batches are timed on its monotonic clock, and had no such fault.

**Fix.** Every batch that a leader inherited is in effect by its first timestamp, so no age leaves one out beyond that. Before it, while nobody led, the delay is shortened by the time that the clock lost,
as far as both the store's clock and most nodes' prove that (`Timeline::ResumedAfter`).
A prompt batch also no longer continues a line that is a second later than itself. The lost time could make it fit one, and ages would then have stayed stale.

**The first attempt** ended the delay when the successor had read the record. But a follower can read one that its leader has not confirmed, and `LATEST` still lacks it then. `NeverConfirmed` caught that.

| Rejected, on paper | Why |
| --- | --- |
| Log a shorter delay | Disputed dates need the true one. |
| Make the successor step its clock by the delay | It learns the delay from a listing, after its clock has started. |

**Since 0.5.0** such a batch [is in doubt](../dates-in-doubt.md) until the next leader's first timestamp, and `ResumedAfter` is gone. An age leaves it out only while that keeps within the 5 s,
which also ends a case that was left on paper: clocks too far apart to prove the loss.

**Tests.** `LateWriteUnderAFastClock.*` and `LateLine.*`, which all fail without the fix. The seed passes with it on the same schedule. It was not tried on real processes.
