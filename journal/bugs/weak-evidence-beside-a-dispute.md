# Beside a dispute between the clocks, a date lacked a write

State: fixed

Cost: once a store's clock that was wrong for minutes is set right, dates near the writes of that time stay refused

**Found by** a sweep of the simulator at 1a0c5b05. Each seed gave a date that was too old.

| Seed | Cause | Fix |
| --- | --- | --- |
| 15003868 | A new leader's clock was 2.3 s fast. Its first batch was dated on one reading of the store, which was too slow to object. That line hid all later commits from earlier dates. | A line that begins beyond what is dated can still be disputed. |
| 15011065 | When the clocks agreed again, a lower bound from before the dispute was carried across two minutes of a monotonic clock that ran 1% fast. | It allows for that drift. |
| 15017803, with deputies | A commit after a step of the clock was judged by the bounds from before the step, which was not logged yet. | The date waits until that commit is dated. |

**What failed.** To allow 5% for drift refused a date that `AreServedAgainOnceAWrongStoreIsSetRight` requires. It allows 1%, as the other bounds of the timeline do.

**Tests.** `tests/sequencer/disputes_test.cc`.
