# One read error in MinIO let a deposed leader overwrite its fence

State: fixed. [A leader whose clock stood still](frozen-leader-writes-no-twin.md) needed a fix of its own

Cost: a leader whose lease has lapsed lists the log before and after each create, and after each for one lease more. A new leader's first
record waits for one more round trip to the store, and is the only one in flight. A record that lands after a lapse is written
twice, which takes one more round trip, and each reading of a fence takes one more get, beside others

Found by the independent review of disks. MinIO skips `If-None-Match` when it cannot read the existing object. A paused
leader came back just then, replaced its fence, and both nodes led for good. Half of the acknowledged keys were lost, and
`verify` passed.

The create was the only defence. Nobody fences within the lease, so only a leader whose lease has lapsed needs another. It
now looks for a later epoch before each create, which spares the fence, and after it, which spares the clients if the
create was already under way. It goes on looking for one lease, in case the successor had yet to write.

A replay used to let a root, or the sight of a later epoch, confirm the records before it. That would have applied the
record in the fence's place. They now show only that the log goes on, so the node says `CORRUPT` until a checkpoint of the
successor covers the fence. `verify` also reports two epochs of one number.

That left a fence that is replaced before its winner's first record, and one candidate's fence replacing another's. Now the
winner writes its first record and then, before it confirms that, reads the fence again and lists the log for a rival. Each
side writes before it looks, so at least one sees the other. The loser deletes its record, which would otherwise look like
proof of a lost fence for ever, and says `CORRUPT` until the other's checkpoint. Checking only its own fence was not enough:
the node may have fenced an epoch whose own fence has been replaced. So it checks every fence since the last confirmed record.
`model/fences.pml` has this, and fails without any one part.

The last case was a candidate's fence that replaces a record which landed, and was acknowledged, while the fence was on its way.
If the old leader then died, the store had destroyed the only trace, and the write was lost in silence. This entry once said that only
an announcement by each candidate could prevent that, which would depose a leader at every lost candidacy. It need not be prevented,
only survived. A fence can be on its way only to a slot whose record lands after the lease before it has run out, and the leader knows
when that is. It then writes a twin of the record, under a name that no candidate writes, before its look for a successor. Whoever reads
a fence asks for a twin, beside the search for roots that it makes anyway, and takes that instead (L12). To the other rules a twin is
a record that replaces a fence, which they already survive. In the model any create may now replace anything.

Two variants were rejected. A twin that is sent beside its record would be quicker, but would outrank a fence that had won fairly.
And a candidate could write twins of the records that it adopts, for a leader that died before it wrote its own. But MinIO shows records
before it syncs them, so after a plain power cut such a twin could outrank a fair fence too. So if the store destroys an adopted record,
that is a lost object like any other: nodes that need it say `CORRUPT` until the successor's first checkpoint, which it begins at once.

A review found that a twin which is collected while it is being asked for looks absent, as a collected slot does. So the floor is checked after
that answer too (L5). Asking first and searching afterwards cost each failover a round trip, which a slow store's test did not allow, so a second, shorter search runs beside the first.

With the twin, a store that takes 950 ms over a request was not served in time. The lease around a lapse now allows for the extra create,
and takes a listing to be no quicker than a create, since a new leader has yet to time one. Even so, a leader whose store turned that slow was replaced before it had
regained its lease. The twin's create now counts as a second timing of the store, so the very next record has the longer lease.

A wrong guess: the first scenario expected `CORRUPT` and got the right value, since a new leader checkpoints at once. And with the
check sent after the look for a successor, and not beside it, a store that takes 1.1 s over a request had no leader.

That first form of L12 had four bugs of its own. [The first twin now decides](late-twin-blocks-the-log-for-good.md), and candidates write twins after all.

Tests: `tests/scenarios/durability/overwritten_fence_test.cc`, `tests/scenarios/durability/overwritten_record_test.cc`,
`RecordInThePlaceOfAFenceIsNeverDelivered` and
`FenceFailsItsCheckOnlyIfARecordBeyondItWasConfirmedPastIt`.

[Sealed epochs](../sealed-epochs.md) have since replaced this fix. The same faults are tested in `late_record_test.cc` and `rival_writers_test.cc`, in `tests/scenarios/durability`.
