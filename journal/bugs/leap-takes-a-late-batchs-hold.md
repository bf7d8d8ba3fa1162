# After a leap of the leader's wall clock, an age showed a late write seconds too soon

State: fixed

Cost: none

**Found by** the simulator, in seed 100131 with `--durable`. The cause lies in the calendar, which both kinds of durability share.

**How it showed.** An overload kept some batches from being confirmed for up to 5 s. Meanwhile the leader's wall clock stepped forward by 7 hours. An age then showed one of those writes from 2 s before `LATEST` had.

**Cause.** The batches were settled before another clock had disputed the step. A step that nobody disputes only puts their dates in doubt, and such a line had no hold. That did no harm to dates, which are refused there, but ages go by the hold alone.
[The same loss](disputed-line-loses-its-hold.md) had been mended for disputed lines.

**Fix.** A line in doubt gets its hold from the batch's wait on the monotonic clock too.

**Test.** `Leap.KeepsLateCommitsFromAges` in `tests/time`, which fails without the fix, as that seed does.
