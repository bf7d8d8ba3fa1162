# No node could start on a slow store

State: fixed

Cost: a store that stops answering during a start is given up on 10 s after its last answer (and [one more try](pause-during-start-ends-node.md)), not 10 s after the first request.

**Found by** a tester of the fixes for slow stores.

**How it showed.** `serve` exited with 1 on a store 0.9 s away, and from 0.5 s on a cluster that had written 1,900 roots. A stopped
cluster stayed down, though a running one is served on such a store.

**Cause.** The first checkpoint had 10 s to load, once. The search for the newest root is a chain of gets that grows with the number of roots.
The tests made the store quick around each restart, and so missed it.

**Fix.** The 10 s run from the last answer in that search. A follower's other searches have fixed limits too, but they are
repeated, and [keep what they have found](root-search-starts-again.md).

**Tests.** `ManyRoots.DoNotKeepANodeFromStartingOnASlowStore`, and `SlowStore.IsServedByTheFirstSuccessor`, which now restarts on the slow store.
A real node starts in 25 s on a store 0.96 s away, and in 56 s at 2.2 s.
