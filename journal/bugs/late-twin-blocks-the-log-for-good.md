# A twin that landed late cut off its successor's acknowledged writes

State: fixed

Cost: each election writes a twin of its fence, in place of reading the fence back. If the log ends in unconfirmed records, the candidate
first copies those, which takes one more round trip and usually at most 4 MiB. A damaged twin now stops a replay, as a damaged fence does

A tester found it in [the first form of twins](minio-read-error-overwrites-fence.md), on MinIO behind a proxy. A fence replaced a record that
was not acknowledged, and its winner acknowledged writes. Then the old leader's twin landed, and the winner was killed before its first root.
Every node took the twin, and said `CORRUPT` for good. Before twins that history was harmless. It ended the same way if the twin was in time, and
the fence's winner was killed before it could delete its first record.

Only one side wrote a twin, and it outranked the fence whenever it came. So the slot was never decided: the answer could change after a node had relied on it.

Now everyone who relies on a contested slot creates its twin, with what it found there, and the first twin stands (L12). If the store honours the
slot's name, all twins are alike. If it does not, it has used up its failure, and the twin's name decides. Nobody writes beyond a slot that another
node left unconfirmed, or in a new epoch, before that is settled. So a loser leaves nothing behind, and no delete decides anything. This also cures
[a record that came back](second-copy-of-deleted-first-record.md), [a changed answer](reader-shows-record-that-fence-replaces.md) and
[a lost write](forwarded-write-acknowledged-without-twin.md). A fence that a record or another fence replaces no longer costs `CORRUPT` either.

The first idea was to let the branch win that has confirmed a record. The store cannot show that. A twin, a fence and one first record are left both when
the old leader acknowledged and the new one died before its check, and when the new one acknowledged and the twin came afterwards. Waiting for a
second record would have cost every failover a round trip.

Twins by candidates had been rejected, since after a power cut one might outrank a fence that had won fairly. That does no harm once the fence too needs
its twin before anyone relies on it.

One limit remains, and it needs the store to fail twice at one slot. The twin's name may be replaced as well. Two different twins could not exist before, so this is new.
A node reads the twin before it creates one for its fence, which leaves a window of one request in which the other twin must land and the store must fail again.
[A write can then be lost](replaced-twin-loses-a-write.md).

At first [a candidate in a full store copied no records](full-store-adopts-without-twin.md). A version before that skipped the twins of fences too, and a scenario showed this very bug again.
[A leader whose clock stood still](frozen-leader-writes-no-twin.md) needed a fix of its own. L10's delete stays for a slot whose twin is missing.

`model/fences.pml` now has a node that starts afresh at any moment, a second copy of a create, and a node that never leads. The fresh node must find all that anyone
relied on, no rival, and no sign of a lost fence. That fails without the leader's, the adopter's or the fence's twin. `-DLOST_TWINS` checks L8 and L10 alone.
It allows one failure, where the earlier model allowed any number: with three, the search ran out of memory.

On MinIO, the tester's random delays and kills ran for 59 rounds, in which 372 creates replaced another node's. Twins were spared. Nothing was lost, and a new node served every time.

Tests: `LosesToAFenceThatHasItsTwinFirst`, `IsNotLostIfItsTwinLandsAfterTheCandidateHasLooked` and `ThatASuccessorAdoptedIsNotLost` in
`tests/scenarios/durability/overwritten_record_test.cc`, and `FenceWithATwin` in `tests/scenarios/durability/overwritten_fence_test.cc`.

[Sealed epochs](../sealed-epochs.md) have since replaced this fix. The same faults are tested in `late_record_test.cc` and `rival_writers_test.cc`, in `tests/scenarios/durability`.
