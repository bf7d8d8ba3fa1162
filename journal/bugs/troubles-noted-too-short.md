# The simulator noted a held task's time by the wrong clock

State: fixed

Cost: none

**Found by** a sweep of 100,000 seeds at d4922b8, in which three had an error with no excuse, though its node could not read the log. The checker takes
a node to be catching up only while one trouble follows on from another, so a gap in the history ends the excuse for good.

| Seed | Error | The gap |
| --- | --- | --- |
| 40039140 | `LAGGING` for reads, by a node that was cut off from the store | 59 ms, after a candidate was held for 8 s |
| 40018945 | `LAGGING` for a write, by a node that learned of its freeze only when it reached the store again | 405 ms, after a failed read of a root |
| 40096462 | `UNKNOWN`, by a node that could not find its new leader while half of all requests failed | 378 ms, after a failed read of a root |

**Cause.** A task is held for a time on its node's clock, and the history took that for true time. In 40039140 the clock was 0.74% slow, which makes 59 ms in 8 s.

**Fix.** The history notes the true length. That is up to 1% longer on a slow clock, and as much shorter on a fast one. The seed takes the same course, and passes.

**A wrong guess.** The other two seeds were first blamed on the history too, which ends a failure when its node next asks for that object. A patch made every failed
request for a root count for 500 ms. It was refused: it would excuse that long after a failure that was retried with success at once, on any node and for any task.
The gaps were real. In them [the follower idled](lagging-between-tries-to-read-the-log.md), with no request under way.

**Test.** `HeldTask.IsNotedForItsTrueLengthOnAnyClock` is off by 80 ms each way without the fix. `FailedRead.IsNotedOnlyUntilItsNodeAsksAgain` fails with the refused patch.
