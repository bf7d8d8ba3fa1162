# One slow clock at a backup put every restored cluster ahead

State: fixed

Cost: one more field in `INFO`

**Found by** the second tester of the operator's tools, in [the fix for a second restore](restored-under-slow-clock.md).

**How it showed.** The machine that ran `backup` was an hour slow. Every cluster that was restored from that store ran an hour ahead,
and so refused reads by date for 200 hours. Restoring again did not help.

**Cause.** The backup recorded the cluster's lead over the slowest of its own two clocks, and so blamed the cluster for either.

**Fix.** A lead of over 1 s is recorded only if the cluster itself doubts its clock, which it does when that is off its machines' or its
store's.

**Rejected.** Asking both of the backup's clocks to agree does not help where the backups are in a local directory, whose clock is the
machine's. It would also miss a true lead when `backup` runs on the fast node.

**Test.** `test_a_slow_clock_at_the_backup_puts_no_restored_cluster_ahead`
