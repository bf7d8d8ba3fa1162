# After a stall of a store that was already too slow, dates show a write 5 s before LATEST did

State: fixed

Cost: as for [any write whose confirmation was never logged](unconfirmed-write-dated-by-its-landing.md)

**Found by** a model-made check of clients' records. For 7 s or more each PUT to MinIO took 2.1 s. Then PUTs failed for 5 s while GETs went on, and the leader was killed.

**How it shows.** Dates and ages in the stall show a write 3.4 to 4.8 s before `LATEST` did, for good, in 14 of 14 rounds. With no slow spell the most was 0.28 s.

**Cause.** A leader whose store is too slow for its lease answers no probe. [The rule that it then proves no read](stalled-leader-serves-reads-unheard.md) left that case out, since its log goes on.
A successor dates an unconfirmed write by its landing, or by the last that it heard of the leader's clock, and no later.

**The first fix** ended the exception. Only the look that followed a record proved such a leader's reads, so they stopped when the log did. The first case then gave at most 0.42 s in six rounds. But the finder's rerun gave 1.35 to 1.94 s in 6 rounds of 26, at dates within 0.4 s of the stall's start. That was not traced, and may be the second case below.

**Two cases were left,** if the leader ended before it logged the delay. On real processes dates were then up to 7.9 s early with deputies, and 2.6 s without.

- With deputies, the leader's regular looks go on proving reads through the stall.
- If the reply to an earlier record is held up, the look that follows it proves reads without a later record, which may have landed seconds before.

**Fix.** Such dates [are refused](../dates-in-doubt.md).

**Tests.** `DatesOnATooSlowStore`.
