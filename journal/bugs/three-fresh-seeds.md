# Fresh seeds that fail

State: partly fixed

Cost: none

**Found by** the simulator. A seed replays only on the commit that is named, and all but the first need `--failing-minio`.

| Commit | Seed | Failure | State |
| --- | --- | --- | --- |
| 5307493a | 7000807 | [`RECENT` missed an overdue write](recent-misses-overdue-write.md) | Fixed |
| 5307493a | 8001714 | [A needless election](overwritten-claim-deposes-winner.md) | Fixed |
| 5307493a | 8000853 | [No reachable leader in time](failover-takes-thirty-requests.md). With records of 197 bytes, the handover's own batch took 12 s. | Open |
| e6fe9c4c | 1805, 2967 | `UNKNOWN` with no excuse, under leaders whose records hold 88 and 64 bytes. A batch with the cluster's state then takes seconds. In the second, that seems to change the timeline each time, so that it never ends. Real records hold 1 MiB. | Open |
| 1cc23592 | 9100133, 9101044 | The same, with records of 53 and 67 bytes | Open |
| 1cc23592 | 9100249, 9103158, 9103407 | No reachable leader in time, on a slow store | Open |
| 1cc23592 | 9101631 | A thawed leader, whose successor's claim may have been out of sight, refused requests for 10 s before it gave up | Open |

**Test.** None but the seeds.
