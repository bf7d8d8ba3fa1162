# A store that an earlier release restored and then served answers for the time that it had lost

State: fixed

Cost: a store from before 0.2.0 that was never restored can lose the timestamps between its horizon and its next write

**Found by** the developer of [the fix for a store that was not yet served](old-restore-answers-lost-time.md).

**How it shows.** Release 0.1.0 restores a backup and serves it, and the cluster is upgraded within the retention. Reads and `READAT` between the backup
and that cluster's start take the lost time for time with no writes, as that release did. If it made no checkpoint, only the time from the restore on is affected.
It ends when the horizon passes the cluster's start.

**Cause.** That release did not record when the cluster began, and checkpoint 0 and the first records are collected. `origin` gives only the start of the span.

**Why no fix is exact.** Restore a backup with that release, and copy the store to make A and B.

1. Serve A for a second, take a timestamp T from `NOW`, and stop it.
2. Two seconds later, serve B for a second, and stop it.
3. Start both, and let them make checkpoints.

A must answer at T, which it gave out and a client may have pinned. B must refuse T, since the old cluster may have written until B's start. But no object says which store is which. What was left of the
first epoch is its fences, and they and the roots hold no time. The manifests' times date from the second start or later, and both clocks have gained about the same in total.
This was run with 28b78c3 and with c7f69b5. Each left the same kinds of object in A and B, and 0.2.0 answered at T in both.

So a fix must refuse some real history, and stores must open whole. None of these was built:

| Refuse from the backup up to | What it would hide |
| --- | --- |
| The upgrade | All history and every pin. 28b78c3 wrote no `origin`, so that would have to go for every store of that release, restored or not. |
| The first commit that the store still has | T in A, and its pins. A store of 28b78c3 that was never restored would lose the quiet time after its horizon. Finding that commit takes a scan of the tables. |
| The time at which the store says that the first fence was made | Everything before the copy, in a store that has been copied or moved. |

The first advice was to upgrade once the retention had passed. A tester of upgrades followed it, and got wrong answers for one more retention:
the horizon trails by up to two checkpoints, and stands still after every node was down. The step now names the horizon itself.

**Fix.** The second of those, made narrower, is now part of the migration (`MarkLostHistory`). Nothing is refused if a table's ticket, a pin of the present or a leader of 0.2.0 shows that the
cluster was running at its horizon, or if checkpoint 0 shows `init`. Only otherwise are keys scanned. No write is hidden, but T in A is refused if no write came before it.
Restores that 28b78c3 and c7f69b5 made and served, with and without a checkpoint, all gave `TOOOLD` for a lost write's timestamp, and served their own first write.

A store with no rows at its horizon was at first taken for one that `init` made, [which was wrong for an empty backup](old-restore-of-an-empty-backup.md).

**Tests.** `ServedRestore`, in `tests/migration`.
