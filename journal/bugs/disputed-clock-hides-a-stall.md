# While a clock is disputed, a stalled write shows too soon

State: fixed

Cost: one more line of the calendar for each such stall, and in a cut one for each batch that is in flight

**Found by** a model-made test of the core, with MinIO's clock 0.4 s from the nodes', and its creates held for 3 s.

| How it showed | Cause |
| --- | --- |
| Ages showed a write that was sent during the stall up to 2.65 s before `LATEST` did. | The late batch was a heartbeat, and a disputed batch with no commits leaves no line. The write's own batch stayed open behind it, and was then confirmed quickly. |
| If the leader died or handed over just after the stall, dates showed the held write 2.85 s too soon. | A successor gave a disputed batch no time under way. The log gave a late confirmation as a reading of the wall clock, which says nothing without the reading at the close. |
| After a power cut, ages did so too, even with right clocks. | Time under way is counted in timestamps, and those after the last commit had no span in the timeline. |
| So did dates, if the successor began from a checkpoint that was cut in the stall. | The cut's lines were drawn before the batch was known to be late. |

The last two were found by trying each way for the leader to end, at three times after the stall, with three errors of the clocks. Of those 54 cases, 21 failed.

**Fix.** A disputed batch that held a commit for over 0.25 s before its close counts as late itself. The log gives a late confirmation as a length of time.
A successor takes the time under way from [what it knows as a follower](age-guesses-after-a-stall.md), or from the record's listed date against the store's own clock, and dates the timestamps of that time too.
A cut has a line for each unconfirmed batch, which a successor draws again if that batch was late.

**Tests.** `DisputedDates.LeaveOut...` and `LeaderEndsAfterAStall`.
