# Settling a write gave `LATE`, though it had committed

State: fixed

Cost: a token with a deadline takes room in the store for 410 s in place of 210

**Found by** an independent, model-made test of the clients of release 0.3.0.

**How it showed.** A write committed, and its reply was lost. So was that of a copy with a deadline 60 s later. That copy, sent again 170 s after its deadline, got `LATE`.

**Cause.** Deadlines may be 200 s apart, and settling may take 200 s more. The token counted its 210 s from the deadline of the copy that committed.

**Fix.** It counts from the latest deadline that any copy may have. Extending it when a later copy arrives would not do, since that copy may never arrive.

**Test.** `Token.SettlesACopyWithALaterDeadlineThatNeverArrived`.
