# One slow clock at a backup put every restored cluster ahead, with no way back

State: fixed

Cost: After a backup on a slow clock, the operator must back up again or tell `restore`.

**Found by** the second tester of the operator's tools, in [the fix for a second restore](restored-under-slow-clock.md).

**How it showed.** The machine that ran `backup` was an hour slow, and `backup` said nothing. Every cluster that was restored from that store
ran an hour ahead, and so refused reads by date for 200 hours. Restoring again did not help.

**Cause.** The backup records the cluster's lead over the slower of its own two clocks, and so blames the cluster for either.

**A first fix that failed.** [It](../patches/lead-only-if-in-doubt.patch) recorded a lead only if the cluster doubted its own clock. The review of that
fix put a node and its store on one fast machine. That cluster has no doubt, so its true lead was dropped, and the restored cluster
answered for timestamps that it had lost. The two cases look the same to a backup: each side has clocks that agree.

**Fix.** The safe reading stays the default, since refused dates are better than wrong answers. `backup` warns while a new backup can still
put it right, and `restore --backup-clock-was-slow` drops the lead.

**Test.** `test_only_the_operator_can_blame_the_backups_clock_for_a_lead`
