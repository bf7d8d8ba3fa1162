# A cut-off follower refuses `RECENT` if MinIO is 0.3 s or more away

State: open

Cost: none yet

**Found by** a model-made test of latches. 0.3.0 mostly served it.

**Cause.** Such a follower is fresh as of a moment when it found the next slot's mark down. It learns that mark's name from the last record, and reads it one request later.
The leader writes four records a second, and marks each one request after it has landed. So on a distant store the mark is often up by then, and the look proves nothing.

**Tried.** Marks are used again, so a reading that came too late for one slot still shows that the next slot to use that mark was not marked. These are the reads served of 30, in
simulation, under ten writes a second, with requests that take from 60% to all of the time given.

| Design | 0.3 s | 0.4 s | 0.5 s | 0.7 s |
| --- | --- | --- | --- | --- |
| As it is | 19 | 11 | 0 | 0 |
| Keep each late reading for that mark's next use | 29 | 21 | 1 | 0 |
| Read all nine marks in each look, and keep them so | 30 | 29 | 17 | 0 |

Neither was kept. Each changes a proof of freshness and still refuses, and the second adds nine requests to every look.

**Test.** `CutOffFollower.OpenBugRefusesRecentIfMinioIsDistant` is expected to fail.
