# A forged receipt overflowed a timestamp

State: fixed

Cost: none

**Found by** the fuzz target `log`, with seed 1, after about 2,050 inputs.

**How it showed.** UBSan reported a signed overflow in `LateBatches::Entry::IsPrompt`. It takes a record with a good checksum that no leader would write.

**Cause.** `CanFollow` checked a verdict's timestamp only if the verdict had mutations. A follower also takes the first timestamp of a late batch from one that has none.

**Fix.** Every receipt's timestamp must be in range, or the record is `CORRUPT`.

**Tests.** `FuzzTarget.RefusesWhatOnceCrashedIt/log`.
