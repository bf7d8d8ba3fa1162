# A rollback was never reported while the floor kept moving

State: fixed

Cost: a root grows by about 13 bytes.

**Found by** a tester of the fix for [slow listings](slow-listing-taken-for-rollback.md), which caused it.

**How it showed.** A store was rolled back while a follower was paused, and a new node led it with a checkpoint every 500 ms. The follower, 150 ms from
the store, jumped to the new history and stayed in service, so a read at one timestamp gave another value than before. Restarted, it hung in silence.

**Cause.** `HasLost` believed an empty listing only if the floor had not moved meanwhile. Each round outlasted the checkpoint interval, so none was believed.

**Fix.** A root now names the epoch of its checkpoint's cut. If that is the noted record's epoch, the record was collected, and no listing is needed.
If it is another, the noted epoch has ended, its fence is never collected, and one empty listing is proof. Only the roots of earlier releases still take more rounds.

The manifest names that epoch too, but [can be collected before it is read](start-chases-checkpoints.md). A limit on the rounds would have brought the false report back.

**Tests.** `MovingFloor` in `tests/custody/rollback_test.cc`. On real nodes, the follower exits with `CORRUPT` in 2 s, and in 5 s at a start.
