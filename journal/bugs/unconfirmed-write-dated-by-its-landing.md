# A write that its leader never confirmed was dated by its landing

State: fixed, if the next leader was in touch with the last or is the same process

Cost: a line of the calendar for each such write

**Found by** a model-made test of the core, with two deputies and MinIO down for 42 s.

**How it showed.** `LATEST` gave the old value for 30 s. Afterwards every date in those 30 s gave the new one. With only the leader cut off from MinIO, the gap was 1.4 s.
It needs no deputies. A leader with `--trust-clock` that was paused and then deposed had once left dates 1.26 s early, and a scenario of that kind failed in the same way.

**Cause.** The record had landed, but its leader never heard so, and logged no late confirmation. The next leader kept the record, and dated it by the store's listing.

**Fix.** A node notes until when it was current without a batch, by a proof, a leader's reply or its own lease. As the next leader, it dates the batch no earlier.

**What is left.** A successor that was down or cut off meanwhile has only the log, which [cannot tell](../exact-dates.md#a-write-under-way-cannot-be-exact-for-free).

**Tests.** `DatesAfterAPause`, and `NeverConfirmed`, whose `OpenBug...` case shows what is left.
