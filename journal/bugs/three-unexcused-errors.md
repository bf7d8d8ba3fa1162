# Three seeds get an error that their faults do not excuse

State: open

Cost: none yet

**Found by** the simulator's sweeps. None has a wrong answer, and none is traced to its cause.

| Seed | Error | Expected to fail |
| --- | --- | --- |
| 20069244 | `UNKNOWN`, from followers that skip part of the log with no fault of theirs | `Simulation.OpenBugFollowersSkipTheLogWithoutAFault` |
| 20048908 | `OVERLOADED` after a freeze of 2.56 s, where a write has 2.9 s | `Simulation.OpenBugWriteIsRefusedEarlyAfterAFreeze` |
| 9320476 | `UNKNOWN` just as the store fills, while the leader asks its peers for data | `Simulation.OpenBugNoVerdictAsTheStoreFills` |

A later sweep, of 100,000 seeds from 30000000 at 3e93a41, failed four more, which have no test. 30027641, 30046205 and 30052861 get such errors,
and in 30085666 the leader doubts its clock though none is faulty.

Seed 20083545 of the first sweep was the checker's fault. It read the writes' markers while a write that had got `UNKNOWN` could still commit,
and so judged later digests against a history without that write. It now waits until such a write's time is up.
