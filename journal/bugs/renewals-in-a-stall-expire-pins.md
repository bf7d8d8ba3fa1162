# Other clients' renewals made a stall use up a pin

State: fixed before its release

Cost: none

**Found by** a model-made test of [the fix for outages](outage-uses-up-retention.md). With deputies, a pin of 15 s expired in a stall of 18 s.

**Cause.** Each pin command ended the standstill so far, and the next began only after the second that a batch is allowed.

**Fix.** That second is allowed only after a batch.

**Test.** `TokenInAStall.NorDoesAPinAgeWhileOthersTryToRenewTheirs`.
