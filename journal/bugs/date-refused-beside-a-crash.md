# Beside a crash, a date lacked acknowledged writes or was refused

State: fixed, but for [stores that list whole seconds](dates-that-are-not-exact.md)

Cost: about 20 bytes in each batch, and a list in the state

**Found by** the audit on MinIO (seeds 384514, 474893 and 720780), and by a model-made test of dates in release 0.3.0.

**How it showed.** Every clock was right. After 4 crashes of 8, a second of dates got `ERR` for good. After others, 382 of 1,281 dates lacked a write that had been acknowledged before them, by up to 0.87 s.

**Cause.** A successor converted its predecessor's last records' dates by the distance between the store's clock and the nodes', which one `Date` header gives only to a second.
A date was read below the upper bound, and refused if the bounds were over 1 s apart. The first guess, that it took a young leader, was wrong.

**Fix.** [Each batch is dated by its leader's clock](../exact-dates.md), and the listing only bears that out. That entry has the attempts that failed.
The audit and the simulator again allow no acknowledged write to be missing while the clocks are right.

**Test.** `ExactDates.SurviveCrashesOfEveryNode` and its neighbours, and `tests/e2e/clocks/test_dates_beside_a_crash.py`.
