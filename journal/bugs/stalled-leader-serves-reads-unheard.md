# After a stall of the store's writes, dates showed a write 7 s before LATEST had

State: fixed

Cost: as for [any write whose confirmation was never logged](unconfirmed-write-dated-by-its-landing.md)

**Found by** a model-made test of the core, with three nodes and a MinIO whose disk was frozen for 10 s.

**How it showed.** A record had landed unconfirmed, and the leader served `LATEST` without it until it gave up. If another node then led, dates and ages from 1 s into the stall showed the write, for good.

**Cause.** A successor [dates such a write](unconfirmed-write-dated-by-its-landing.md) no earlier than the last leader's last reply to its probes. Those replies stop a lease into a stall, so that
followers replace the leader. But nobody could write a claim, so the gate stayed open, and went on proving reads.

**The first fix** had a leader with followers prove no read once it had stopped answering probes. That cut fresh reads in such a stall from 8 s to one lease.

| Not built | Why |
| --- | --- |
| Go on answering probes | Followers take a reply for a sign of a working leader. |
| Date a record whose mark is down by the takeover | Only MinIO's records have marks. |

**Fix.** That [left cases over](slow-leader-serves-reads-unheard.md). Such dates are now [refused](../dates-in-doubt.md), and the reads go on again.

**Test.** `ExactDates.LeaveOutAWriteThatItsLeaderLackedThroughAStallOfCreates`.
