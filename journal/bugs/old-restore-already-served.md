# A store that an earlier release restored and then served answers for the time that it had lost

State: open

Cost: none

**Found by** the developer of [the fix for a store that was not yet served](old-restore-answers-lost-time.md).

**How it shows.** Release 0.1.0 restores a backup and serves it, and the cluster is upgraded within the retention. Reads and `READAT` between the backup
and that cluster's start take the lost time for time with no writes, as that release did. If it made no checkpoint, only the time from the restore on is affected.
It ends when the horizon passes the cluster's start.

**Cause.** That release did not record when the cluster began, and checkpoint 0 and the first records are collected. `origin` gives only the start of the span.

**Not tried.** Refusing everything from the backup to the upgrade would hide real history and break pins, and stores must open whole.

**Test.** `OldRestore.OpenBugRefusesLostTimeAfterThatReleaseHasCheckpointed`.
