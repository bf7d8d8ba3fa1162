# A follower that drops a push loses its verdict, if the leader collects the log at once

State: open, only with the simulator's tunings

Cost: none

**Found by** a sweep of the simulator: seed 90030396, which fails alike at 64de7b3, ecd6430 and c5417d4. No data is lost, and no answer is wrong.

**How it shows.** After the faults have stopped, a write through `n4` gets `UNKNOWN` within 70 ms, since the node has skipped a part of the log.

**Cause.** An ingest of 5,464 bytes fills during a pickup, so `Feed::Take` drops a push. The leader's backlog of 3 bytes cannot send it again. The leader waits only milliseconds
for slow nodes, and has collected the record when the follower looks in the store. The follower jumps to a checkpoint, and the verdict was in what it skipped.

The checker excuses a jump after a full ingest. It misses this one, which fills and is pruned between two of its looks, before the follower next reads the store.

**Why it is open.** A real leader waits 10 s for a slow node, and a write with no verdict gets `UNKNOWN` after 3.5 s anyway. The short waits are what test reads against pruning, as for
[a follower that is dropped](healthy-follower-dropped-for-a-roster.md). No fix was tried, and the checker is unchanged, so a long sweep may fail such a seed again.

**Test.** `DroppedPush.OpenBugLosesAVerdictIfTheLeaderCollectsAtOnce` is expected to fail. In its control the leader waits as usual.
