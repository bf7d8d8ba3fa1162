# After a stall of the store's writes, dates showed a write 7 s before LATEST had

State: fixed

Cost: while the store takes reads but no writes, a leader with followers and no deputies serves `LATEST` and `RECENT` for one lease, where it did for up to 8 s. They are then held.

**Found by** a model-made test of the core, with three nodes and a MinIO whose disk was frozen for 10 s.

**How it showed.** A record had landed unconfirmed, and the leader served `LATEST` without it until it gave up. If another node then led, dates and ages from 1 s into the stall showed the write, for good.

**Cause.** A successor [dates such a write](unconfirmed-write-dated-by-its-landing.md) no earlier than the last leader's last reply to its probes. Those replies stop a lease into a stall, so that
followers replace the leader. But nobody could write a claim, so the gate stayed open, and went on proving reads.

**Fix.** A leader that has had followers proves no read once it has stopped answering probes. A lone leader goes on, since it knows of its own reads when it leads again.

| Not built | Why |
| --- | --- |
| Go on answering probes | Followers take a reply for a sign of a working leader. |
| Date a record whose mark is down by the takeover | Only MinIO's records have marks. |

**What is left.** On a store that is too slow for any lease, a leader answers no probe and [can still serve reads](slow-leader-serves-reads-unheard.md).

**Test.** `ExactDates.LeaveOutAWriteThatItsLeaderLackedThroughAStallOfCreates`.
