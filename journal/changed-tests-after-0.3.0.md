# Tests and promises that changed with latches, deadlines and exact dates

A model that wrote none of them read the changes from `dc27ab18` to `f1893562`.

| Change | Verdict | Why |
| --- | --- | --- |
| Simulated MinIO has latches from `init` | **Narrower** | The election without latches, after an upgrade, no longer meets MinIO's random faults. Keep some seeds without them. |
| `test_lying_store.py` fails only `log/` | **Softer** | A checkpoint could cover the hidden record. Spare only the write that confirms it. |
| The pipeline that cannot be held has 300 s, not 60 | **Looser** | A stall of minutes passes, on any store. Allow it only on MinIO. |
| `STEADY_LEASE` | Slightly looser | No fault test uses it. Its tests no longer notice a lease lost under load. |
| Promises: deputies outlast a stall by 30 s; a lost object may give `UNAVAILABLE`; longer failovers; `OVERLOADED` after a freeze | Weaker | These are costs of fixes. None allows a wrong answer. |
| Promises: deadlines, false misses, takeovers | Stronger | They cover more faults, but now assume that replaced bytes never return. |
| Horizon limits in `MadeUpTime` and `Restarts` | Moved with the fix | History must last longer, and may outlast the retention by a failover. |
| `wait_until_ready` awaits a first record | Restored | It hid reads just after a restart. Now only a new store waits. |
| Simulator excuses "drives are away" | Tightened | Any slow log request excused a missing table. That now needs an outdated checkpoint too. |
| Simulator accepts `OVERLOADED` near a deadline | Tightened | It needed no fault. Now it needs a faulty clock. |
| `CheckAge` allows for late batches | Tightened | The log's own word excused a read. It is now checked against what clients saw. |
| `Ages.DatesBetweenTwoStepsStayReadable` expects a value | Restored | Too new a state passed, until a later write was added. |
| `LogFormat.Batch`, release data | Restored | The released bytes are back, and 0.3.0's stores are kept. Earlier stores keep every check. |
| Two token tests wait longer | As strict | Tokens live 200 s longer. Expiry is still checked. |
| `LateRecord`, `test_unsynced_minio.py` | As strict | They follow latches. The write was never acknowledged, and the targeted step still fails. |
| `Migration.IsSafeToKillAtEveryRequest` | As strict | It still tries every request until the old log is deleted. |
| `Vouching`, `VanishedDrive`, `require-watch`, `LOGIN`, oversized requests, damaged backups | As strict | Each demands the fixed behaviour exactly. |
| Log lines are awaited; a second flood precedes replies | As strict | The assertions are the same. |
| Simulator's latches, false misses and `MostClock` | As strict | They allow only live latches, injected misses and clocks that were seen. |
| `deputies.pml` loses two negative searches | Stricter | Deputies no longer confirm records, and a takeover may now be mistaken. |
| Dates in the audit and simulator, `CheckLanding`, `TakeDrivesInTurn`, `wait_until`, the sweep's wait | Stricter | They remove a margin, or add a check or fault. |

The first three rows were then mended as advised: one seed in eight begins without latches, the store's fault is as it was, and only MinIO gets the longer time.

Nobody has reviewed two later changes. `test_garbage_that_cannot_be_deleted_fails_no_backup` holds a blob in place, and no longer [a manifest](bugs/undeleted-manifest-restores-old-backup.md). `test_every_form_of_when_reads_its_moment` gave a write's timestamp as a date, and now takes the date from the true time.
