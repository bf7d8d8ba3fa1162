# In a full store a candidate adopted records with no twin, and a late fence cut off its writes

State: fixed

Cost: A failover in a full store needs room for a copy of the dead leader's unconfirmed records, usually a few bytes and at most about 4 MiB. The reserve gives it.
If others have taken the reserve's room too, and there is no garbage, there is no leader until there is room.

**Found by** the author of [the second rule for twins](late-twin-blocks-the-log-for-good.md), who left it as a limit.

**How it showed.** Only in a scenario. A candidate was refused once for lack of room, adopted a late record, and acknowledged a write of its own. It died before
its first root, and the store let another candidate's fence replace the record. The write then got `CORRUPT`.

**Cause.** After one such refusal, a candidate gave twins only to fences, for fear that records would take the last room that it could make.

**Fix.** That exception is gone. Every test of a full store passes without it, and the reserve of a small store covers 3.8 MB of records.

**Wrong guess.** A retry can get "full" for a twin that has landed, so it seemed right to read the twin and go on. But on MinIO that answer also means that
the twin may not be synced, so the candidate waits for room.

**Tests.** `OverwrittenRecord.IsNotLostIfItsAdopterFoundTheStoreFull` and `TwinInAFullStore.TakesItsRoomFromTheReserve`.
`TwinInAFullStore.OpenBugHoldsUpTheElectionIfTheReserveIsGoneToo` showed the cost, until sealed epochs replaced the twins.
