# Three of 7,500 fresh seeds fail

State: open, and not traced

Cost: none yet

**Found by** the simulator at 5307493a: 3,500 seeds from 7000000, and 4,000 from 8000000 with `--failing-minio`.

| Seed | Failure |
| --- | --- |
| 7000807 | A `RECENT` read broke "no write takes effect after its deadline has passed". That may be a wrong answer, or the checker's fault. |
| 8000853 | [No reachable leader in time](failover-takes-thirty-requests.md) |
| 8001714 | `LAGGING` with no excuse |

**Test.** None but the seeds.
