# RECENT waits for the next leader after a busy one has died

State: partly fixed

Cost: a proof names a slot, so a `LATEST` read behind a relay can wait for one more hop

The independent test of [the round trip](frozen-clock-stale-reads.md) found it, and that fix caused it. A follower with
no trusted clock takes the store as its witness only if it has applied all of the log. A busy leader nearly always dies
with a last record that nobody has confirmed, so `RECENT` waited for the next fence, and with no candidate got
`LAGGING`. The documents promise it for 5 s.

That record may have been acknowledged, and with no clock the follower cannot tell how long ago, so it has to apply it.
A node that may not lead now does all that a candidate does, short of the fence, and then applies it (L11). So `RECENT` is held for a
little over a lease, with or without a candidate, and is then served until 5 s.

Unlike a fence, this does not depose a leader that was only frozen. That one could reply to a probe before it knew of the
record, and prove the reply later, so a follower behind a relay gave a stale `LATEST`. A proof now names the leader's slot.
`model/lease.pml` and `OnceShownIsMissedByNoLatestRead` fail without that.

What remains:

- The wait. With a lease of 3 s or more the read runs out of time. Before the lease is over, a leader that trusts its clock may serve `LATEST` without
  the record, and MinIO may not have synced it. Dating the record by the store's clock was rejected, since one step of that clock would give a stale answer.
- Ages wait for the next leader. A follower cannot tell a leader that died a second ago from one that died an hour ago, during its own freeze,
  and `-10s` has different answers in the two.
- An epoch's first record, as a tester found. If the last node that may lead dies just after that, `RECENT` gets `LAGGING` before its 5 s are over.
  L11 leaves that record alone, since its writer, if only paused, may yet find a rival and delete it (L10). Applying it was not tried: a
  follower could then be left with a record that the log has lost.

`UntrustedClock.RecentGoesOnBehindADeadLeadersLastRecord` and `UnconfirmedWrite.*` show the fix.

With [sealed epochs](../sealed-epochs.md), a node that may not lead runs an ordinary campaign instead, and leaves the epoch vacant. That cures the last of the three.

With [ballots](../quick-failover.md) the wait is short if the leader's process has ended, whatever the lease. One that only falls silent still costs a quarter of a lease, or all of
it if most nodes cannot be asked.

Expected to fail: `UnconfirmedWrite.OpenBugHoldsRecentUntilItFailsIfTheLeaseIsLong`.

## Standing sooner, which lost

With [a patch](../patches/short-wait-behind-unconfirmed.patch), a candidate counts the lease as at most 2 s if the last record is unconfirmed and the leader holds no lease.
These are the waits of a `RECENT` read in simulation, after a leader froze with a write under way. No clock was trusted.

| `lease` | 1 s | 3 s | 5 s | 10 s | 15 s |
| --- | --- | --- | --- | --- | --- |
| Two nodes | 1.2 s | 3.2 s | `LAGGING` | `LAGGING` | `LAGGING` |
| With the patch | 1.2 s | 2.2 s | 2.2 s | 2.2 s | 2.2 s |
| Three nodes | 0.3 s | 0.8 s | 1.3 s | 2.6 s | `LAGGING` |
| With the patch | 0.3 s | 0.6 s | 0.6 s | 0.6 s | 0.6 s |

It cures the read by deposing the leader. A busy leader always has such a record, so a pause of 0.6 s would move the lead whatever the lease, and a long lease is set to prevent just that.
`ExactDates.LeaveOutAWriteThatWasConfirmedLateBeforeAFailover` failed with it: its leader, paused for 2 s, was replaced.
