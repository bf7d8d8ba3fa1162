# Where the manual contradicted itself

A model-made list of the promises of 0.3.0 found 20 places where two passages differed. To rewrite each to the weaker one would have hidden bugs.
So the product keeps the stronger promise, unless that is unsafe or a slip of the pen. Where it does not yet, the promise stays, and the gap is a known issue.

Only the fix of interrupted calls came with a new experiment. The other verdicts rest on reading the manual, the journal, the code and the tests.

## The product keeps the stronger promise

| Subject | The two sides | Outcome |
| --- | --- | --- |
| When `takeover` is safe | Once one member is dead, or only once all are | It is safe even if all are alive, since a panel vouches for only 30 s. All their machines must not be suspended. |
| Wrong answers | Ages are right or refused, but one simulated read was unexplained | [The checker was wrong](bugs/age-seems-ahead-of-the-clock.md), and the read right. |
| A cache directory that cannot be made | The node starts, or exits with 1 | With no room it starts, as `test_a_node_starts_on_a_full_cache_disk_and_uses_it_later` shows. The exit is for other causes. |
| A token's life | 60 s, or 210 s | It is kept for 210 s, of which a client may spend 60 on resending. The manual now says that the id is taken for all that time. |

## The stronger promise stays, and is not wholly kept

| Subject | The two sides | Outcome |
| --- | --- | --- |
| Python's deadline | Nothing commits after the call, or an interrupted call's write can | [Fixed](bugs/interrupted-write-lands-later.md) for one interrupt. So is [`execute`](bugs/execute-has-no-deadline.md). A second interrupt ends the wait, as its user asks. |
| `RECENT` and the leader | It never asks the leader, or waits for it | It needs no leader that it can reach, but [waits up to a lease](bugs/recent-waits-for-a-leader.md) for a silent one's last record, which is open. To ask nobody would give stale reads after a freeze, so "never has to ask" is gone. |
| Failovers in a full store | They go on, or only while the reserve lasts | [Partly fixed](bugs/full-store-without-leader.md). A leader must write the log. |
| A failover's bound | A lease and a dozen requests, or minutes on MinIO | [MinIO's wait](bugs/stuck-request-holds-up-failover.md) is partly fixed, and [the count](bugs/failover-takes-thirty-requests.md) is open. |
| Writes during a rollback | None is acknowledged, or the node looks ten times a second | A leader also looks with every record. That is [not enough](bugs/short-rollback-goes-unseen.md) for records under way, or if a later one is spared. |

## The stronger promise would be unsafe

| Subject | The two sides | Outcome |
| --- | --- | --- |
| Losing every node | New nodes lead, or with deputies wait for `takeover` | A new node cannot tell a lost panel from a suspended one, which would give stale reads at its thaw. The operations page names the step. |
| Trusted clocks on a follower | They spare `LATEST` its round trip, or do not | No clock tells a follower what the leader has just acknowledged. The operations page is corrected. |
| What `LATE` means | The write never commits, or only that copy | If `LATE` spent the token, no client could send the write again with a new deadline, as the manual advises. It now says to settle after the last deadline. |
| Requests through a failover | Held throughout, or some run out of time | To hold them longer would break the answer within 4 s, on which clients' timeouts rest. The commands page says which wins. |
| Creates that replace objects | Harmless, or they lose writes | The log withstands them. Making or upgrading a store, and two backups at once, do not, as the assumptions say. So such stores stay refused. |
| Restarts and the horizon | None stops it, or the upgrade does | The changelog's line is of the one conversion from 0.2.0, which errs towards keeping history. No change. |
| `TOOOLD` | Past the retention, or below the horizon | An answer past the retention is exact. A restored cluster lacks the history before its backup, so it must refuse. No change to the product. |

## Slips of the pen

| Subject | Correction |
| --- | --- |
| Readiness with the store down | `/readyz` passes while the node serves `LATEST`, so with deputies it fails up to 30 s later. |
| SIGKILL | Its row pointed at the wrong neighbour, and now stands alone. |
| `CONFIG` | `deputies` is a number, and the slow log's setting is one node's. |
| `CorruptError` | Its docstring names lost objects too. |
