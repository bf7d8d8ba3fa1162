# After a leap of the clocks and a handover, the horizon trailed too far

State: fixed before its release

Cost: none

**Found by** the fault run on MinIO with deputies, in CI at 9d011bb8. No answer was wrong.

**How it showed.** All clocks leapt 90 s while a follower was cut off, and the leader stepped down 0.8 s later. The horizon then stood still for three checkpoints, 0.8 s behind what the guarantees allow.
The run's faults and its clocks keep separate times, so only some runs bring the three together.

**Cause.** A leap may be a freeze, so the next leader does not trust when the batches before it were confirmed. The silent follower had kept the last second from being dated, so that meant all of them.
Each was in doubt until the new leader's start, and the horizon keeps what an age would leave out. After a crash that doubt is about as long as the failover, which the guarantee allows for. A handover has no such gap.

| Option | Verdict |
| --- | --- |
| Let the checker excuse it | The guarantee names no such case. |
| Trust the old leader's word at a handover | It is no better there than after a crash. |
| Let the horizon pass a doubt | An age within the retention would get `TOOOLD`. |
| **End a batch's doubt at the first later batch of commits that says it is confirmed** | Chosen. That batch was closed after the confirmation, freeze or not, and the timeline bounds its date. |

A cluster that is idle from the leap until the handover has no such batch, and its doubt lasts until the new leader's start, as before.

**Test.** `DoubtAtAHandover.HoldsTheHorizonOnlyUntilTheLogShowsALaterWrite`. With a limit of 3 s, the horizon trailed by 3.3 to 3.6 s without the fix, and by 2.7 with it.

**The fix first broke three of CI's seeds:** 169, 295 and 1667 had an age that was too old. An age steps back to just before a batch in doubt, and that timestamp was then tested against the holds as if it were the time.
Now that neighbours' doubts end apart, it fell into an earlier one. Holds are now tested at the age's own time.
