# The seed with 256 nodes outlasted the test runner's timeout

State: fixed

Cost: that test takes about 10 minutes of one core

**Found by** CI, twice.

**How it showed.** `Simulation.LargeCluster` was stopped after 900 s. Between f5c8a4c4 ("before") and 18f0dbf1 ("after") it had gone from 233 to 646 CPU seconds, and from 10 epochs to 25.
The timeout was raised, which a model-made review did not accept without a comparison.

**Cause.** Chance. Any change to the schedule redraws the faults, and the earlier draw was a light one.

| Why an epoch began | Before | After |
| --- | --- | --- |
| It was the first | 1 | 1 |
| Every node lost its power | 3 | 10 |
| The leader handed over, though no follower's complaint made it | 4 | 8 |
| It followed another fault of the leader's | 1 | 2 |
| The claim before it made no leader | 1 | 4 |

The same plan was run with other schedules, by giving the stage another seed. The first of each list is the test's own.

| | Before | After |
| --- | --- | --- |
| Epochs | 10, 11, 4, 22, 25, 15 | 25, 13, 12, 20, 25, 16, 25 |
| Events, millions | 8.5, 16.8, 56.5, 21.0, 12.6, 14.0 | 18.4, 18.8, 20.3, 24.7, 22.9, 14.5, 11.9 |

| Seeds | Commit | Epochs | For each fault | Events for each fault | For each simulated second | Seeds with more epochs than on the other commit |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 60, with 32 nodes | Before | 306 | 0.29 | 37,500 | 34,600 | 24 |
| | After | 316 | 0.31 | 40,200 | 34,600 | 24 |
| 1 to 20, with 64 nodes | Before | 172 | 0.41 | 119,200 | 99,600 | 11 |
| | After | 145 | 0.36 | 108,100 | 91,300 | 8 |

**A false lead.** Those 80 seeds took 494 CPU seconds before, and 839 after. Some end with the loss of a whole panel, whose events are not counted. A coin decides whether it reboots, which is the costlier case,
and it did so once before and nine times after. The 65 seeds that had no such ending took 356 s and 362 s.

**Fix.** The test fails beyond 25.6 million events, which is what 900 s allowed at the later commit's speed. The timeout stays at an hour, and only ends a hang.
One of the 13 schedules above would exceed that bound, as it would have the timeout. So a redraw can still fail the test, but it then does so on every machine.

**Test.** `Simulation.LargeCluster`.
