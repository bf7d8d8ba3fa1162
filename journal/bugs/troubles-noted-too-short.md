# The simulator notes two kinds of trouble as shorter than they are

State: open, in the simulator alone

Cost: none

**Found by** a sweep of 100,000 seeds at d4922b8, in which three failed for this. They also fail on a build from before d52d0aa.

**How it shows.** An error has no excuse, though its node could not read the log. The checker takes a node to be catching up only while one trouble
follows on from another, so a gap in the history ends the excuse for good.

| Seed | Error | The gap |
| --- | --- | --- |
| 40018945 | `LAGGING` for a write, by a node that learned of its freeze only when it reached the store again, 115 s later | 405 ms, after a failed read of a root |
| 40096462 | `UNKNOWN`, by a node that could not find its new leader while half of all requests failed | 378 ms, after a failed read of a root |
| 40039140 | `LAGGING` for reads, by a node that was cut off from the store. The full store had no part in it. | 59 ms, after a candidate was held for 8 s |

**Causes.** A failed request counts until its node next asks for that object, which should be the end of the follower's pause of up to 500 ms. But other tasks
read roots too, and one of them may ask at once. [Seed 31103643](lagging-between-tries-to-read-the-log.md) has this cause as well.

A task is held for a time on its node's clock, and the history takes that for true time. In 40039140 the clock was 0.74% slow, which makes 59 ms in 8 s.

**Why it is open.** With [a patch of a few lines](../true-length-of-troubles.patch), all four seeds pass. It is not applied, since it lengthens two excuses,
and nobody but its author has checked it.

**Test.** `FailedRead.OpenBugIsNotedShortIfAnotherTaskAsksForTheSameRoot` and `HeldTask.OpenBugIsNotedShortOnASlowClock` are expected to fail. Each has a control.
