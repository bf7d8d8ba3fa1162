# A date or an age showed a write that landed long after it

State: fixed, but for [writes that land within 0.5 s](dates-that-are-not-exact.md)

Cost: a line of the calendar for each late batch

**Found by** a model-made test of release 0.3.0.

**How it showed.** With deputies, MinIO was paused for 10 s. `LATEST` gave the old value throughout. Afterwards, a date in the pause gave the new one.

**Cause.** A batch was dated by its close, however late its record landed.

**Fix.** [The calendar](../exact-dates.md) dates a batch no more than 0.5 s before its confirmation. An age that ends in such a wait reads below the batch, and the horizon stays there too.

**Test.** `ExactDates.LeaveOutAWriteThatLandedLongAfter`.
