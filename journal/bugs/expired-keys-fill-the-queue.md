# Deletes of expired keys took room in the leader's queue

State: fixed

Cost: none

**Found by** the simulator: seed 54233659 at 3543f30f, whose queue holds 2,506 bytes.

**How it showed.** While ingest was full, a write got `OVERLOADED` for a full queue, though the clients' writes in it came to less than the limit.

**Cause.** The leader's own deletes of expired keys wait in that queue, and counted against it.

**Fix.** They count for nothing there. The reaper already bounds each of its rounds.

**Test.** `Admission.RefusesNoClientForTheReapersProposals`.
