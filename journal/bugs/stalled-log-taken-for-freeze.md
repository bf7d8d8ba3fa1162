# A node that starts while the log stands still takes that for a freeze

State: open, for a node with neither a host clock nor `--trust-clock`

Cost: none

The simulator found it. The first stamp after the stall lies far past the log's end, as it would after a freeze of the
node's own machine, so the node refuses the writes that it holds with `LAGGING`. Nothing is applied wrongly. A node that
took over a second to find its leader or the log's end did the same, with no stall at all.

A node whose clock is known to count a freeze now makes neither guess. It still compares stamps with a leader's word, in
case that knowledge is wrong. The simulator excuses the alarm only at the start of a node with no host clock, where it
excused it on any node, after any unfit leader too.

For any other node no cure is safe. Take two runs in which the leader pauses at T and wakes at T + 12 s:

| Run | The node starts at | It holds a write, and then |
| --- | --- | --- |
| A stall | T + 10 s | runs for 2 s |
| A freeze | T | runs for 2 s, and is frozen with its clock for 10 s |

The log, the messages and the node's monotonic clock are the same in both. The write of the second must be refused, since
with a longer freeze its token would have been forgotten. Only a wall clock differs, and one that was 10 s fast at the start
makes the second run the first. So does the store's, if the store is on the frozen machine. That would trade a refusal,
by a node that has yet to pass `/readyz`, for a write that is applied twice.

`StalledLog.IsNoFreezeTo...` and `Refusals.SpareTheWritesOfANodeThatIsSlowToFindItsLeader` show the cure.
`StalledLog.OpenBugIsTakenForAFreezeByAnyOtherNode` and `StalledLog.HidesNoFreeze` are the two runs.

It shows on real processes too. A node started 8 s into its leader's pause, and was sent a `SET`. When the leader woke, that got `LAGGING`, and with `--trust-clock` `OK`.
Seed 15027039 with `--deputies`, at 1a0c5b05, fits it. A node restarted at 15.0 s, on a log that a full store and a frozen leader had held up since about 9.3 s. The next leader's
records kept failing, and the alarm came at 18.7 s, just after another took over. The checker excuses it only if setbacks follow the start without a gap. Where it saw a gap was not traced, and it was left as it is.

Drift can raise the same alarm on any node. In seed 908008418 two clocks were 2% apart, and a node had no word from a leader for 350 s, so the
next stamp was 7 s ahead and one write was refused. Allowing for drift would hide a real freeze of that length. The simulator does not excuse this.
The seed now takes another course, and `Drift.OpenBugIsTakenForAFreezeAfterALongCut` is expected to fail in its place.
Seed 90020946 shows it at 64de7b3 and c5417d4: clocks 2% apart, and 297 s with no word from a leader.

**What lost.** [Allowing 5% of the time since the leader's last word](../patches/allow-for-drift.patch) made that test pass, and lost data. A node that had been cut off for 10 minutes
was frozen with its clock for 12 s while it held a write. It then sent the write, which replaced a newer acknowledged value. In both runs the next stamp is 12 s ahead, so no
threshold tells them apart. `Drift.HidesNoFreezeAtTheEndOfALongCut` is that run.
