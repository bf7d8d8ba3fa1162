# A planned handover refuses writes if MinIO is distant

State: open

Cost: none yet

**Found by** a model-made test of the core, on three nodes under light load, on a busy machine.

**How it showed.** `STEPDOWN` gave `OK`, but writes stopped for about 26 requests to the store. That is longer than in 0.3.0.

| Added to each request | Time without a write | In 0.3.0 |
| --- | --- | --- |
| 100 ms | 3.2 s, with `NOLEADER` | 2.2 s, with no error |
| 150 ms | 4.3 s | 3.2 s, with `NOLEADER` |
| 200 ms | 5.1 to 5.3 s, also with `UNKNOWN` and `LAGGING` | 3.8 to 4.2 s, with the same errors |
| 400 ms | 10 to 12 s | 8 s |

**Cause.** A write is held for at most 3.5 s. In a simulated handover under load, the unluckiest waited for about 29 requests in a row:

| Step | Requests |
| --- | --- |
| The last writes are confirmed, [for their dates' sake](handover-dates-writes-early.md) | 4 or 5 |
| The handover's record, its mark and its look | 3 |
| The successor ends its look at the log | 2 or 3 |
| Its claim, gate and door | 6 |
| Its round | 5 |
| Its start and look | 2 |
| Its first record | 3 |
| The write's own record | 3 or 4 |

Since 0.3.0, the first step, the round and the marks are new. Each prevents a wrong answer or a lost write.

**An attempt that failed.** The successor claimed as soon as it was pushed the handover, with no look or listing. Over eight seeds at each distance, with 100 writes a second:

| A request takes | Mean of the longest waits, before | After | Handovers with an error, before | After |
| --- | --- | --- | --- | --- |
| 100 ms | 2.94 s | 2.67 s | 0 | 0 |
| 110 ms | 3.21 s | 2.97 s | 1 | 0 |
| 120 ms | | | 8 | 0 |
| 130 ms | | | 8 | 7 |

That moves the limit by about 10 ms, and adds a second way into a campaign, which skips its checks. It was dropped. A longer wait would break the promise of an answer within 4 s.
A cure needs a leader that chooses its successor's start while it still takes writes. That is a new protocol, and was not built.

**Test.** `CostlyElection.OpenBugRefusesAWriteAtAPlannedHandoverIfMinioIsDistant`.
