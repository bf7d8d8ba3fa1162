# An age showed a late write too soon

State: fixed

Cost: an age that falls where a late write may or may not have taken effect waits for the next batch, even on a trusted clock. After a restart of every node, it waits about 1 s for the new leader to date that write.
With MinIO 0.7 s away, an age of 0.1 s takes about 2 s on the leader, as on a follower, where it took 0.7 s. None of about 500 ages got `LAGGING`. The state is no longer logged after each stall.

**Found by** `ExactDates.LeaveALateWriteOutOfAnAgeBeforeItIsDated`, when its schedule moved, and then by a model-made test of the first fix.

| How it showed | Cause |
| --- | --- |
| The store held a write for 4 s. An age that reached back to the middle of that time showed it. | The read waited for word of a late batch for 0.5 s, and then answered anyway. |
| The same just after a stall of 0.5 to 1.4 s | The first fix waited only if over 2.5 s of the log were undated. |
| The same after two stalls in a row | The leader logged its state for only the first, which the reader took for word of both. |
| With MinIO 0.7 s away and no stall, 299 of 1,500 ages showed a write over 0.6 s too soon, even once it was dated. | Batches that are equally late share a line of the calendar, and an age took only its first for late. |

**Fix.** Each node keeps bounds on when every undated commit took effect (`LateBatches`). It had not while the node was current without it, nor while later records called it unconfirmed.
It had by the time that the node applied it. The leader's next batch settles the rest. An age is answered at once outside those bounds, and waits between them. In the calendar, a line's lateness now holds for all of it.

**What failed.**

- A waiting age kept its first timestamp, so as not to chase the log. It then counted from before earlier replies on its connection (4 seeds in 400). Each batch says exactly what was in effect at its own close, so there is no chase.
- A leader took its own confirmation for the moment of effect. One that was paused confirmed a batch 0.1 s after its successor had served it (seed 2484).
- On a leader, an age counted from the close of the newest batch, so just after a stall it was too old by all of that. It now counts from the leader's clock.

**Tests.** `ExactDates.LeaveALateWriteOutOfAnAge...`, and `AgesOnASlowStore.AreServedAndShowNoWriteTooSoon`.
