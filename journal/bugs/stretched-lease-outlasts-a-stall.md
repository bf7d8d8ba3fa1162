# A lease that two stalls have stretched holds up a later failover

State: open

Cost: none

**Found by** a sweep of the simulator, in seed 40059603 at d4922b8.

**How it shows.** The leader died while the store took 2 ms over a request, and the next one led 12.4 s later. The lease was set to 2.3 s.
No data is lost, and no answer is wrong. The first guess was a request that hung for its 10 s, but followers were only waiting out the lease that the log stated.

**Cause.** About 6 s earlier, a pause and a held request had delayed two creates in a row, the shorter by 1.9 s. The leader took that for the store's pace (F12).
Around a lapse, a record's lease covers three listings and three creates, each at up to 1.5 times the shorter of the two. So one record stated 17.5 s.
A lease cannot be taken back, and every later record states what is left of it, though the store is quick again.

The shorter create counts only if it took less than the setting or 1 s, so the default lease stretches to at most 9 s. For
[a slow MinIO](half-second-minio-serves-nothing.md), 11a308f raised that 1 s to 2 s where a create is two requests. There the default now stretches to 18 s.

| Lease | Store | Stalls | Failover, if the leader dies 2 s later |
| --- | --- | --- | --- |
| 2 s | | 3 s | 1.6 s |
| 2 s | | 3 s, 1.9 s | 15.9 s |
| 1 s | | 3 s, 0.95 s | 6.9 s |
| 1 s | | 3 s, 1.9 s | 0.8 s |
| 1 s | may misplace | 3 s, 1.9 s | 15.9 s |

**Why it is open.** No fix was built. Two stalls look like the start of a slow store, on which a shorter lease
[is never regained](lapsed-lease-never-regained.md). A leader could give up the rest of a long lease once the store is quick, but that changes F2 and the model.

**Test.** The two `StretchedLease.OpenBug...` tests are expected to fail. The other two of that suite are their controls.
