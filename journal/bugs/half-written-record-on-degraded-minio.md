# With a drive of MinIO down, a killed leader can leave no leader

State: fixed, in epochs with latches

Cost: a failed read at the end of the log is followed by a search for later epochs

The second independent review of the operator's tools found it, on four drives with `EC:1` and one of them down. One kill in about twenty left
no leader until the drive was back. The closed connection had cut MinIO's commit short, and the record lay on two of the three live drives. That is
too few to read, and too few are known to lack it for MinIO to purge it. Each get gave 503 `SlowDownRead`, and nobody stands until the slot reads.

No successor can safely go on. Two records were made on a real MinIO. One was acknowledged while drive 3 was away, so that it lay on 1, 2 and 4, and
then 3 came back and 4 failed. The other lay on 1 and 2 only, as if cut short. Get and head gave the same 503 for both, and a listing showed both.
A conditional create then *replaced* the acknowledged one. So a fence would end the outage, and in the first case would destroy acknowledged writes
that come back with the drive. The drives hold the same in both cases, so no question to the store tells them apart, and the only node that knew is dead.

Only a second object for every record, written before its acknowledgement, could show that a record was never acknowledged. That doubles the log's
creates and each write's wait, and the fence would still rely on MinIO's ignoring `If-None-Match`, which is a bug of its own. It was not built.

The log used to pass on MinIO's advice, "reduce your request rate". It now names the cause and the remedy, which is to bring the drive back or replace it.
With an empty drive in its place, MinIO purged the record.

A test on real drives was dropped: with a file in the drive's place, MinIO purged the record at once in one run and after a moment in another.

**Fix.** [Marks](../latches.md) are that second object, and starts need no fence. A node that cannot read the next record now takes its mark's word that the log ends there.
A record whose mark is raised is still awaited.

A model-made test of that fix found a gap. A second candidate, which finds the gate closed, still listed the log, and stuck at a half-written record beyond the end. A mark that is down now spares the listing whatever the gate says.

Tests: `HalfWrittenRecord`, and in `tests/e2e/durability/test_failed_drives.py`, `test_a_record_on_too_few_drives_does_not_hold_up_a_failover` and
`test_an_acknowledged_record_on_too_few_drives_is_explained_and_awaited`.
