# After a stall of a store that was already too slow, dates show a write 5 s before LATEST did

State: open

Cost: none yet

**Found by** a model-made check of clients' records. For 7 s or more each PUT to MinIO took 2.1 s. Then PUTs failed for 5 s while GETs went on, and the leader was killed.

**How it shows.** Dates and ages in the stall show a write 3.4 to 4.8 s before `LATEST` did, for good, in 14 of 14 rounds. With no slow spell the most was 0.28 s.

**Cause.** A leader whose store is too slow for its lease answers no probe. [The rule that it then proves no read](stalled-leader-serves-reads-unheard.md) left that case out, since its log goes on.
A successor dates an unconfirmed write by its landing, or by the last that it heard of the leader's clock, and no later.

**Test.** `DatesOnATooSlowStore.OpenBugShowAWriteThatItsLeaderLackedThroughAStall`.
