# A lease that two stalls have stretched holds up a later failover

State: fixed

Cost: none

**Found by** a sweep of the simulator, in seed 40059603 at d4922b8.

**How it shows.** The leader died while the store took 2 ms over a request, and the next one led 12.4 s later. The lease was set to 2.3 s.
No data is lost, and no answer is wrong. The first guess was a request that hung for its 10 s, but followers were only waiting out the lease that the log stated.

**Cause.** About 6 s earlier, a pause and a held request had delayed two creates in a row, the shorter by 1.9 s. The leader took that for the store's pace (F12).
Around a lapse, a record's lease covers three listings and three creates, each at up to 1.5 times the shorter of the two. So one record stated 17.5 s.
The leader kept its longest lease, so every later record stated what was left of it, though the store was quick again.

The shorter create counts only if it took less than the setting or 1 s, so the default lease stretches to at most 9 s. For
[a slow MinIO](half-second-minio-serves-nothing.md), 11a308f raised that 1 s to 2 s where a create is two requests. There the default now stretches to 18 s.

| Lease | Store | Stalls | Failover before the fix, if the leader dies 2 s later |
| --- | --- | --- | --- |
| 2 s | | 3 s | 1.6 s |
| 2 s | | 3 s, 1.9 s | 15.9 s |
| 1 s | | 3 s, 0.95 s | 6.9 s |
| 1 s | | 3 s, 1.9 s | 0.8 s |
| 1 s | may misplace | 3 s, 1.9 s | 15.9 s |

**Fix.** The stretching is unchanged, since two stalls look like the start of a slow store, on which a shorter lease
[is never regained](lapsed-lease-never-regained.md). But the leader now holds the lease of its last confirmed record, and not the longest of all.
While the store is slow, each record earns at least what is left of the one before, so nothing changes there. Once two creates in a row have taken
at most a quarter of the setting, a record earns only the setting.

That record still states the long lease, because the leader holds it until the record is confirmed and the new View is published. Only records that are sent after that state less.
So F2 stands as written, and no stated lease is cut short: a candidate waits out all that the record before its fence states. A handover gives up its lease in the same order.
A lull is safe, since nothing is confirmed during one (F8). The log's format is unchanged. A lowered setting now takes effect in the same way.

In `model/lease.pml`, a confirmation now replaces the lease. All four variants hold, and each that lacks a rule still fails. Both failovers of 15.9 s now take under 3 s.

**What is left.** A leader that dies after stating the long lease, and before the three or four quick records that give it up, still holds up the failover for up to 18 s.
That is about a second, where it was the whole lease. No safe fix is known, since the candidate cannot tell that leader from one on a slow store.

**Tests.** `StretchedLease.IsGivenUpOnAStoreThatIsQuickAgain` and `SoIsTheDefaultLeaseOnAStoreThatMayMisplace`. `GivingUpALease.ServesNothingStale` loses the reply to each record in turn.
`StretchedLease.OpenBugHoldsUpAFailoverJustAfterTheStalls` showed what was left, until sealed epochs removed it.

A tester of the fix found no stale `LATEST` read among 670,000, in 151 trials on MinIO. The model has two records in flight and the code four. Given four, and the code's
loop over them, it held in that tester's run too.

**The end of it.** With [sealed epochs](../sealed-epochs.md) no commit depends on a lease, so none is stretched. The tests are now `StalledCreates.*`, and all pass.
