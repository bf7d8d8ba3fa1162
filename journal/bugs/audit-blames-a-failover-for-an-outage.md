# The audit blamed a failover for a date that a later outage left unsettled

State: fixed, in the audit

Cost: none

**Found by** CI's audit on MinIO (`held-through-failover`, seed 60865), once.

**How it showed.** A read by a date 80 ms old was sent 45 ms before the end of a failover's scene. The next scene stopped the store 0.9 s later. The read got `LAGGING` after 3.5 s.

**Cause.** The check was wrong. The new leader had been writing for over 0.5 s when the read came, and the reply named an applied timestamp 0.94 s after the date. A date needs about 1 s of later evidence,
and the [guarantees](../../docs/guarantees.md#during-failures) say that one in the log's last 2 s waits for the next leader. A cluster with no failover refuses the same read.
But the check judged every request that was sent during the scene, whatever came between that and its reply.

**Fix.** The check leaves out a read by date if, after the scene and within 2 s of that date, the store stopped, or the read's own node was paused or lost the store.
It judges every other request as before, also beside such a fault.

Answering the read was not tried again. [Serving the log's last dates](date-just-after-a-thaw.md) showed later writes.

**Tests.** `test_a_failover_is_not_blamed_for_a_date_that_a_later_fault_left_unsettled` fails with the old check. Three forgeries show what is still caught: a `LATEST` read before the same outage,
a date that had 2 s to settle, and a date before another node's pause.
