# A pinned read failed on a table that had been collected

State: fixed

Cost: a checkpoint that is adopted for a waiting read is not warmed, so the reads after it are slower for a moment. A lost object now gives `CORRUPT`, and not `UNAVAILABLE`.

**Found by** the simulator and the fault run, whose checkers excused it, and then shown on real
processes by the review of known bugs.

**How it showed.** A follower on a slow store was paused or cut off for over 10 s, while the leader
compacted and collected. Its reads at a pinned timestamp then got `UNAVAILABLE tables/... is missing`
from a sound store.

**Cause.** A read that missed an object waited for the next pickup, and did nothing to bring it. The node
learnt of a newer checkpoint only by replaying the log, and warmed it for up to 4 s before it adopted it.
The leader's lookup for a conditional write waited in the same way.

**Fix.** A reader reports the miss (`Misses`). The replica then loads the checkpoint that the log has
committed, or failing that the newest root's, and adopts it cold. A follower jumps ahead in the log if it
must. A deposed leader first waits for its next record to depose it, since its position must not move
under it. A root is written before the deletes that it allows, so if no root names a later checkpoint,
the object is lost and the read gets `CORRUPT` at once. If the store takes too long, the error says that.

The simulator and the fault run no longer accept "is missing" from any fault, and an old checkpoint
excuses no timeout. What counts toward a timeout instead is the time for which the store was slow or
failing after the miss.

**Tests.** `tests/scenarios/reads/stranded_node_test.cc`. Its older tests held the pickup to keep a read waiting,
and now hold the node's gets of manifests. Eight of its tests fail without the fix.

**Left as it is.** The search for the newest root takes several gets in turn. On a store that takes 500 ms for
each, the first read after the miss can still run out of time, and is told that the store was slow.
