# A batch of several records was dated before its last one was confirmed

State: fixed

Cost: none

**Found by** the simulator's check that no date shows a write that a later `LATEST` read lacked, in 2 of 3,000 seeds with deputies.

**How it showed.** The store took the first record of a large batch, and held up the second for 3 s. The leader lived and confirmed both. Every date in those 3 s showed the batch.

**Cause.** With each span, the calendar takes in the batch that follows it. A span settled on a reading of the store's clock from any record of that batch, which then got its line as if it had been prompt.

**Fix.** Only a batch's last record lets a span settle. The time since the span is now counted on the steady clock, so that a step inside the span's own last batch cannot pass for it.

**Test.** `DatesOfALargeBatch`.
