# With `durability deputies`, a date just before a crash of every node can be wrong

State: open

Cost: a wrong answer to a read by date. No write was lost, and no read at a timestamp was wrong.

**Found by** the simulator at 72a658e3, in 2 of 12,000 fresh seeds with `--durable`. Both replay, and every wall clock is right in both. It has not been seen on real processes.

| Command | The answer | The faults |
| --- | --- | --- |
| `varve-sim --durable 430007131` | Three dates from 6.1 to 6.5 s all give one timestamp, which lacks writes that were acknowledged before them. | The deputies are killed in turn, and the leader's records are held from 6.6 s. At 7.1 s every node is killed. The leader comes back with an old seat, and one deputy with a damaged one. |
| `varve-sim --durable 430010389` | The date at 6.0 s shows a write that `LATEST` still lacked over 0.5 s later. | The leader, which most nodes cannot reach, hands over at 6.7 s. At 7.7 s every node is killed, and the old leader comes back with an old seat. |

**Cause.** Not traced, and the two may differ. Nor is it ruled out that the checker is wrong. In the first, the leader's timestamps stood almost still from 4.4 s until at least 5.5 s while it acknowledged writes, so look first at
how a successor dates batches that were stamped then. In the second, look at whether the write's late confirmation was ever logged.

**Remedy.** Read at a timestamp. By the rule for [dates in doubt](../dates-in-doubt.md), these dates should be refused.

**Test.** None in the suite. The two seeds show it for as long as the simulator's draws stay the same.
