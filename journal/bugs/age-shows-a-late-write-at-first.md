# For a second after a stall, an age showed a write that had only just landed

State: fixed, for a stall of over about 1.5 s, if the next batch lands within 0.5 s

Cost: the state is logged once more after a stall. A short age waits up to 0.5 s while over 2.5 s of the log are undated.

**Found by** a model-made test of the core. After a stall of 10 s under a write, `GETAT -5s` gave the new value, then the old one, and then the new one again.

**Cause.** An age leaves out a late batch by its line in the calendar, which was logged only a second later.

**Fix.** The leader logs its unchecked lines with the next batch, and the age waits for that.

**Test.** `ExactDates.LeaveALateWriteOutOfAnAgeBeforeItIsDated`.
