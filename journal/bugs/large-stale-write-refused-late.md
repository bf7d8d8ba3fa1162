# A stale write of over 8 MiB was refused a second late

State: fixed

Cost: none

**Found by** the fault run on MinIO in CI, with seed 650616. A write of 10.9 MB had waited through a pause of 12 s. It was rightly refused, but 1.4 s after the pause, when the node had been serving others for over a second.

**Cause.** After such a pause, replies wait until input stops, so that a client's next request is not taken for a stale one. The node reads only 8 MiB ahead, so the rest
looked like input that kept coming, and the hold ran to its limit.

**Fix.** Nothing beyond those 8 MiB can be stale, so refusals go out once they are there. Other writes are still held. On one real node the wait fell from 1.01 s to 0.26 s. The checker is unchanged.

**Test.** `LateWriteGuard.RefusalsWaitNoLongerOnceAllThatCanBeStaleHasCome`.
