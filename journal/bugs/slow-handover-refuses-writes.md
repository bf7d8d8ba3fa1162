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

**Cause.** By the logs at 400 ms, the successor takes 5 or 6 requests to claim, leads after 13, and needs 5 or more to answer a write. A write's wait for a leader does not cover that.
[A fix for dates](handover-dates-writes-early.md) has since added up to three requests.

**Fix.** None was tried. It needs [fewer requests in an election](two-handovers-on-a-slow-store.md), or a longer wait on a slow store.

**Test.** `CostlyElection.OpenBugRefusesAWriteAtAPlannedHandoverIfMinioIsDistant`.
