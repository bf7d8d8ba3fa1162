# A damaged delta in the middle of a chain was found only by chance

State: fixed

Cost: while its lists are over 32 KiB, a leader sends one more get a second, and reads at most about 1 MiB a second

**Found by** a model-made review, from reading, and then shown on real processes.

**How it showed.** With the fifth of ten deltas damaged, a new node exited with `CORRUPT`. In five trials, the leader began a new chain after 8, 4, 2, 10 and 2 checkpoints, which is up to five minutes by default. The time grew with the chain.

**Cause.** Running nodes read each delta once. At each checkpoint, the leader read back the last, and one at random. It gave up on both after 1 s, so a slow store or a large delta was never checked.

**Fix.** The leader also reads the whole chain in turn, one delta a second, with no time limit. So the next checkpoint after a pass is whole. Reading all at each checkpoint would hold up flushes.

In the same trial, the first checkpoint, 20 s after the damage, was then whole. With checkpoints back to back, the chain took 10 more to be replaced, four times of four. So where they come several times a second, chance was quicker.

**What is left.** If every node stops before then, the delta must be put back or a backup restored, as for a damaged manifest.

**Test.** `LongChain.WithAnyEarlierDeltaDamagedIsReplacedOnceAllHaveBeenReadBack`.
