# A follower stayed behind a new leader on a narrow link

State: fixed

Cost: a fifth peer service. A follower that has not been current for 0.75 s holds a second connection to its leader, asks
on it up to 20 times a second, and reads the log from the store. Writers are treated as before.

The independent audit found it. A leader that took over a flood of writes, with its own link narrow both ways, pushed the
backlog to every follower. Replies to probes queued behind that, in the same connection, and followers got `LAGGING`. The
leader need not be new: its own writers can fill a link that narrows just as well.

| Option | Verdict |
| --- | --- |
| Withhold pushes from late followers | Tried earlier. It [starved writers](../overload.md#a-follower-on-a-narrow-link), and cannot take back what is in the socket. |
| Start the followers' windows small on a new link | Not built. It does nothing for the leader's own writers, or for one large record. |
| Serve `LATEST` from the store while late replies still come | Not built. No reply at all comes for as long as one burst takes. |
| Move all probes to a link of their own | Not built. Flow control measures the queue by their delay. |
| **A side link, only while probes are late** | Chosen. It has no queue of its own, and a healthy follower never dials it. |

The follower asks for the leader's newest slot, takes the records from the store, and is then current as of its question.
The leader answers only with a proof from after the question came, as for a read of its own (F11). So the answer rests on
no lease and no clock. A follower that is cut off gets no answer on either link, and refuses `LATEST` as before.

| | Before | After |
| --- | --- | --- |
| The simulator at 60 KB a second: the worst lag | About 12 s | 0.87 s |
| The audit, with 24 Mbit/s for 8 s on seven nodes: reads that got `LAGGING` | 488 of 6,270 | 0 of 11,921 |

The simulated network had one queue for all of a peer's connections. The side link has its own share of the bottleneck
there, as TCP gives it, and all other traffic is timed as before. The audit's run is on real TCP.

`NarrowLink.LeavesNoFollowerBehindANewLeader`, `NarrowLeader.LeavesLatestReadsExactOnEveryFollower` and the audit's
`narrow-heir-leaves-none-behind` show it. `NarrowLeader.ThatWasFrozenAndDeposedVouchesForNobody` fails if the leader
answers without a proof.
