# One read error in MinIO let a deposed leader overwrite its fence

State: partly fixed

Cost: a leader whose lease has lapsed lists the log before and after each create, and after each for one lease more

Found by the independent review of disks. MinIO skips `If-None-Match` when it cannot read the existing object. A paused
leader came back just then, replaced its fence, and both nodes led for good. Half of the acknowledged keys were lost, and
`verify` passed.

The create was the only defence. Nobody fences within the lease, so only a leader whose lease has lapsed needs another. It
now looks for a later epoch before each create, which spares the fence, and after it, which spares the clients if the
create was already under way. It goes on looking for one lease, in case the successor had yet to write.

A replay used to let a root, or the sight of a later epoch, confirm the records before it. That would have applied the
record in the fence's place. They now show only that the log goes on, so the node says `CORRUPT` until a checkpoint of the
successor covers the fence. `verify` also reports two epochs of one number.

This is a second defence, and cannot make a store without create-if-absent safe. If the fence is replaced between the
successor's reading it and its first record, or one candidate's fence replaces another's, two nodes may still acknowledge.
`verify` then reports it. `model/log.pml` states what is covered.

A wrong guess: the first scenario expected `CORRUPT` and got the right value, since a new leader checkpoints at once.

Tests: `tests/scenarios/overwritten_fence_test.cc` and `RecordInThePlaceOfAFenceIsNeverDelivered`.

Expected to fail: `OpenBugBeforeItsWinnersFirstRecordLetsTwoNodesAcknowledge` in `tests/scenarios/open_gaps_test.cc`.
