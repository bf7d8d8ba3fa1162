# An age shows a write too soon, across a stall under a leader of 0.3.0

State: fixed

Cost: ages that reach back to a leader of 0.3.0 or earlier get `ERR`

**Found by** a model-made test of a rolling upgrade, with the store frozen for 4 s.

**How it shows.** A new node's age that falls in the stall shows a write 3.5 s before `LATEST` did, as 0.3.0's own do. That lasts until the stall has left the retention.
A model-made check of clients' records found that it also holds for an earlier stall under a new leader, once 0.3.0 has led again. With MinIO paused three times for 4 s, none of 180 ages was too soon.
After one term of an old node 97 were, by up to 3.98 s. Dates from then are refused, which is right.

**Cause.** 0.3.0 does not log that a batch was late. A new follower that saw it forgets it once the batch counts as dated, and any other node has only the log.
Nor does 0.3.0 know the calendar, so it drops the lines of earlier leaders from the state. An age takes a time with no lines for one with no late writes.

**Fix.** An age from before the calendar's first line is refused. A cluster that 0.4.0 or a later release made has a line from its start.

**Test.** `ExactDates.AgesFromBeforeTheFirstLineAreRefused`.
