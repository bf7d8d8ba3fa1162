# A cluster restored under a slow clock answered for a past that it never had

State: fixed

Cost: The cluster's state gains a field. A fast clock at the restore, or on the first leader, now moves the new cluster's
clock. Reads by date are then refused until it is right again, or until the backup is restored again.

**Found by** the tester of the fix for restored clusters.

**How it showed.** With the first leader's clock an hour slow, `GETAT` of a write that was lost gave the backup's value.

**Cause.** The span that a restored cluster refuses ends where its clock starts. Like any cold start, that took the earlier
of the node's and the store's dates. The new cluster then gave out timestamps that the old one had used.

**Fix.** `restore` records the latest date among its machine and both stores. The first leader starts from the latest of
that, its own and the store's, so one right clock among the five is enough. If its own or the store's is over 1 s behind
that start, dates are refused until most clocks agree with the cluster's.

**Rejected.** A longer span with the clock left behind would hold the new cluster's own timestamps. A vote fails when the
restore and the first node share one slow machine, which is the usual way to restore.

**A bug in the first fix,** found by the review of the core's fixes. A cluster that one fast clock had put ahead was backed up
and restored again, with right clocks, and its lost timestamps were reused. A backup now records how far the cluster's clock is
ahead, and a restore adds that. It also warns when its witnesses differ.

**What no clock shows.** All five may be [slow together](all-clocks-wrong-together.md), or the old cluster's clock may have
stepped ahead of them after its last backup.

**Test.** `tests/e2e/backup/test_restore_clocks.py`
