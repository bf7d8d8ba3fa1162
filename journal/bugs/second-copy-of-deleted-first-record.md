# A second copy of a deleted first record left a store that no node could lead

State: fixed

Cost: that of [the rule that cures it](late-twin-blocks-the-log-for-good.md), whose limits apply

A tester found it on MinIO behind a proxy, with no node killed. A late fence replaced a record. Its winner sent its first record, which was slow and
so was sent twice. It then found the record's twin and deleted its own record, and the slow copy brought that back. Every node took it for proof of a lost
fence, and said `CORRUPT` for good.

A candidate learned that it had lost only after writing in its epoch, and a delete cannot take back a create that is still on its way.
Now its fence must become the slot's twin first (L12), so a loser writes no first record.

Passing over an epoch that has only one record was considered. But that record may have been acknowledged, and the store does not show whether it was.

Test: `IsNotLostIfItsTwinLandsAfterTheCandidateHasLooked` in `tests/scenarios/durability/overwritten_record_test.cc`, where every delete in the log now fails.
`model/fences.pml` asserts that nobody reaches the delete.

[Sealed epochs](../sealed-epochs.md) have since replaced this fix. The same faults are tested in `late_record_test.cc` and `rival_writers_test.cc`, in `tests/scenarios/durability`.
