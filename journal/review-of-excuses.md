# A review of the limits and excuses that followed failing runs

This is a model-made review of 7304301d, by a model that wrote none of them. A row that names no trial comes from reading the tests and records, and some of those were being changed meanwhile.

| Limit or excuse | Stands? | Hides a bug? |
| --- | --- | --- |
| Four known issues became assumptions | Yes, but the README lists all four again | **It did.** [The proofs cover less](review-of-four-proofs.md). |
| A date may lack 1 s, or get `ERR` beside a crash | Only for old dates, wrong clocks, and stores that list whole seconds | What is left is open, listed and tested. |
| With fast clocks, 2 or 3 s | Yes | It allows a wrong answer, where the guarantees say "right, or refused". |
| The store's clock must not stop with the leader's | Yes | Not for a lone node. With others running, a refusal might be possible. That was not tried. |
| A truthful `HEAD`; no repeated claim, second power cut or reordered delete | All but the first | The rest are losses. They are listed, but have no test that is expected to fail. |
| No volume detached by force, with deputies | Yes | Stale reads, which are listed |
| A failover takes a lease and a dozen requests, and needs room | Yes | Even that is missed, at about 30. It is listed and tested. |
| `MINIO_IDLE_TIMEOUT=1s` is advised | Yes | A locked record delays a failover. It is listed and tested. |
| 3 TB and the peak's limit | Yes | "Not shown" is too kind, since the only run refused writes. |
| Two failures were only recorded | No | One was the checker's. The other is fixed, but for stores that list whole seconds. |
| Refused ages and slow elections | Removed | Forms of both remain, and are listed. |
| The audit skips dates | In `exact-timestamp` | No. `dates-are-right` lets no write be missed while clocks are right. |
| The simulator's margins for ages and dates | Yes | It could. After one doubt of the time, any refused age is excused for the rest of the run. |
| The audit's MinIO has that timeout | Yes | It keeps the audit from meeting the locked record. |
| A failover is allowed the run's longest lease | Yes | None found. With the old rule, further capped by each epoch's own setting, no failover was late in seeds 1 to 1,500. It can be tightened. |
| Excuses that came with sealed epochs | Mostly | None found. See below. |
| Softer faults with deputies | Yes | It could. Faults relent until a candidate reaches a deputy. |
| No read need succeed while a first batch comes in | Not checked again | A needless `LAGGING`, shown only with records of 16 bytes |
| No refused read is expected at 8 Mbit/s | Not checked again | No. The test shows an open bug, which is listed. |
| The least background rate is 1 MiB a second | Yes, needlessly | None found. Seeds 1 to 400 pass with the old range, perhaps since jobs so small seldom rest. A rest is still not cut short, but at the real 16 MiB a second, 512 KiB cost 25 ms. |
| A full store's set-up tries for 10 s | Yes | It could. Nothing there bounds a spell of `FULL`. |
| A lease of 30 s in the test of `UNKNOWN`, and one held look | Yes | None found. A new test with 1 s checks that the error is true. With every look held, 1 seed of 20 fails, with `LAGGING` for the early read, which is safe. |
| The test of a pause in a start sends nothing | It now has a partner that sends | **[Yes](bugs/write-waits-at-an-opening-port.md),** now fixed |
| Seeds and scenarios that passed as the schedule moved | Yes | The two scenarios pass on 20 seeds of 20, and none of the four seeds' failures recurs in 1,500. That is too few to clear them. The causes of 128 and 105 are listed. Those of 634 and 901029314 are said to be gaps in the checker. |

## The excuses that came with sealed epochs

| Trial | Result |
| --- | --- |
| No `CORRUPT` for a garbled start | 5 of 1,500 seeds fail, by that error. The guarantees allow it for a damaged object. |
| At most three objects under `epochs/` for each number | All 1,500 meet that. |
| A hidden object is no failed get | None of 100 fails. |
| Every serving leader counts toward two leases | 9 of 100 fail. That is by design, since a node with no lease proves each read. |
| No warming of caches in two scenarios | 20 of 20 seeds pass, so the warming is removed. |
| The limits on requests and looks in six scenarios | Not tried |
