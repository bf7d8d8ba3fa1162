# An age showed a late write, once it had tired of waiting

State: partly fixed

Cost: in a stall of the log, an age that falls in its last second waits for the next batch, even on a trusted clock. With MinIO 0.7 s away, ages of up to 2 s take twice as long, and up to a quarter get `LAGGING`.

**Found by** `ExactDates.LeaveALateWriteOutOfAnAgeBeforeItIsDated`, when its schedule moved.

**How it showed.** The store held a write for 4 s. An age that reached back to the middle of that time showed it.

**Cause.** Only a batch that is closed after a confirmation says that it was late. The read waited for that for 0.5 s from its arrival, and then answered anyway. A heartbeat can take as long, and the read may have arrived during the stall.

**Fix.** It waits for a batch that was closed after the doubt arose, and gets `LAGGING` if none comes.

**Tests.** That one, and `ExactDates.LeaveALateWriteOutOfAnAgeThatWaitedThroughTheStall`.

**What is left.** A model-made test of this fix tried two stalls within a second or so. The leader logs only the first late confirmation at once, and the reader takes that for word of both.
So for about a second after the later stall, an age can show its write too soon. To wait until the write is dated would refuse ages on a slow store, where every batch is late. That was not built.
A single stall of 0.5 to 1.4 s raises no doubt at all, so for a moment after it an age can show a write up to 1 s too soon (5 of 6 runs).
`ExactDates.OpenBugShowALateWriteInAnAgeAfterAShortStallOrASecondOne` shows both.

On a slow store the doubt arises with no stall, and costs a second commit. The fix stays, since a refusal is better than a wrong answer. Those refusals have no test.
