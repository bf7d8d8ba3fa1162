# One read error in MinIO let a deposed leader overwrite its fence

State: partly fixed

Cost: a leader whose lease has lapsed lists the log before and after each create, and after each for one lease more. A new leader's first
record waits for one more round trip to the store, and is the only one in flight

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

One case is left: a candidate's fence replaces a record that landed, and was acknowledged, while the fence was on its way.
The winner's check finds that if the old leader has written once more. If it has died first, the store has destroyed the only
trace, and no check afterwards can tell that slot from one that was empty. To prevent it, a candidate would have to announce
itself before its last look at the slot, and a leader with a lapsed lease would have to stop for good at any such note, since
the fence may be held up for any time. Every lost candidacy would then depose a leader, and a slow store would have none. So
that was not built. Varve still needs a store that never lets a create replace a record.

A wrong guess: the first scenario expected `CORRUPT` and got the right value, since a new leader checkpoints at once. And with the
check sent after the look for a successor, and not beside it, a store that takes 1.1 s over a request had no leader.

Tests: `tests/scenarios/overwritten_fence_test.cc`, `RecordInThePlaceOfAFenceIsNeverDelivered` and
`FenceFailsItsCheckOnlyIfARecordBeyondItWasConfirmedPastIt`.

Expected to fail: `OpenBugLastRecordOfADeadLeaderIsLostUnderAFence` in `tests/scenarios/open_gaps_test.cc`.
