# A store that an earlier release restored answered for the time that it had lost

State: fixed

Cost: none

**Found by** the third review of the operator's tools.

**How it showed.** With c7f69b5: `PUT stock 10`, back up, `PUT stock 50` at T, lose the cluster and restore. Served by 0.2.0, `GETAT T stock` gave 10,
and `UPDATE stock 49 READAT T` committed.

**Cause.** Only the new `restore` recorded the lost span.

**Fix.** The old checkpoint 0 gives it away, even with no `origin`: its horizon is the backup and its cut the restore's date, whereas `init` puts them one retention apart.
`LoadManifest` marks the time between them as lost. If nothing has been logged since, the first leader extends the span to its own start.
Leaving the span open in the manifest would have hidden real writes, because the old leaders did not log their state when they began.
[A store that the old release has served](old-restore-already-served.md) is only partly covered.

**Test.** `OldRestore.*`. A first test on the stores in `tests/data` passed without the fix, because their retention ran out long ago.
