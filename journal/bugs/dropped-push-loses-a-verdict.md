# A follower that drops a push loses its verdict, if the leader collects the log at once

State: open, only with the simulator's tunings

Cost: none

**Found by** a sweep of the simulator: seed 90030396, which fails alike at 64de7b3, ecd6430 and c5417d4. No data is lost, and no answer is wrong.

**How it shows.** After the faults have stopped, a write through `n4` gets `UNKNOWN` within 70 ms, since the node has skipped a part of the log.

**Cause.** An ingest of 5,464 bytes fills during a pickup, so `Feed::Take` drops a push. The leader's backlog of 3 bytes cannot send it again. The leader waits only milliseconds
for slow nodes, and has collected the record when the follower looks in the store. The follower jumps to a checkpoint, and the verdict was in what it skipped.

The checker excuses a jump after a full ingest. It misses this one, which fills and is pruned between two of its looks, before the follower next reads the store.

**Why it is open.** A real leader waits 10 s for a slow node, and a write with no verdict gets `UNKNOWN` after 3.5 s anyway. The short waits are what test reads against pruning, as for
[a follower that is dropped](healthy-follower-dropped-for-a-roster.md). The checker is unchanged, so a long sweep may fail such a seed again.

**Partial fix.** Seed 205 with `--failing-minio` showed the same behind a frozen relay: the record was deleted 27 ms after it was written. When the leader leaves a known node behind, it now keeps the log
for as long as a write waits, however short its patience is. Tables go as soon as before, and a real leader behaves as it did. `MissedPush.IsStillInTheStoreThoughTheLeaderCollectsAtOnce` shows it.
A follower whose ingest is full still jumps, since the checkpoint that it awaited is gone. Keeping the log for nodes that a new leader has yet to hear from broke two tests that need it collected.

**Test.** `DroppedPush.OpenBugLosesAVerdictIfTheLeaderCollectsAtOnce` is expected to fail. In its control the leader waits as usual.
