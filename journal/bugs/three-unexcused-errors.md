# Three seeds get an error that their faults do not excuse

State: fixed

Cost: see each cause

**Found by** the simulator's sweeps, as were three more from 30000000 on. None had a wrong answer. Each was traced at commit d52d0aa, and passes
there with the fix for its cause alone.

| Seeds | Error | Cause |
| --- | --- | --- |
| 20048908, 30027641 | `OVERLOADED` just after a freeze | [A deadline by the clock of before](early-deadline-after-a-freeze.md) |
| 20069244, 30046205 | `UNKNOWN` with no fault | [Healthy followers were dropped](healthy-follower-dropped-for-a-roster.md) |
| 9320476 | `UNKNOWN` while the leader asks its peers for data | [A lookup outlived its write](lookup-outlives-its-write.md) |
| 30052861 | `UNKNOWN` after the last fault | [The lease ran out within a handover](lease-lapses-within-a-handover.md) |

Three of the seeds were at first kept as expected failures. Any change to the protocol gives a seed another course, so scenarios have replaced them.

Seeds 603143 and 908008418 pass at d52d0aa. The second had shown [drift that is taken for a freeze](stalled-log-taken-for-freeze.md). In 30085666 the
leader doubts its clock though none is faulty, which has [a cause of its own](second-lead-starts-behind.md).

Seed 20083545 of the first sweep was the checker's fault. It read the writes' markers while a write that had got `UNKNOWN` could still commit,
and so judged later digests against a history without that write. It now waits until such a write's time is up.
