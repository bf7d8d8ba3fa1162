# A large read ran out of time when its tables were collected under it

State: fixed for reads of keys

Cost: none

**Found by** a model-made test of the core, on real processes.

**How it showed.** A follower that was cut off from its leader, with a store 30 ms away and checkpoints every second, answered 7 of 36 pinned reads of 4,000 keys with `UNAVAILABLE`.

**Cause.** The leader waits for no node that it cannot hear, so it collected tables in the middle of a read. The read moved to the newest checkpoint, but began again from
its first key, with what was left of its 4 s.

**Fix.** A read keeps the entries that it has found, if its next try has the same timestamp. Those are the same in any checkpoint.

**Options that lost.** Giving the read its time again breaks the promised 4 s, and a read that is longer than the gap between collections might never end. Waiting for silent nodes
misses one that the leader has never heard, and slows the freeing of a full store.

**What is left.** A page of `RANGE`, and a `HISTORY`, still begin again. They need far fewer requests, and no test has shown one to run out of time.

**Test.** `StrandedRead.KeepsWhatItHasFoundWhenItsTablesAreCollected`.
