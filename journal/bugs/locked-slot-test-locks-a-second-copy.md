# The test of a locked slot sometimes locked an acknowledged record

State: fixed

Cost: none

**Found by** CI, where `test_a_locked_slot_does_not_hold_up_a_failover` failed once under TSan with "no node leads".

**How it showed.** With eight copies of the test on four cores under TSan, 59 failovers took 1.4 to 3.4 s, and one had not ended after 20 s. The proxy's record of that one:

| Second | Request |
| --- | --- |
| 0.00 | `PUT` of record 10, before the test has set its trap. It is slow, but lands. |
| 0.52 | A hedged copy of that `PUT`. The trap takes it for the next record, and holds all requests for that name from now on. |
| 0.62 | The leader's `PUT` of that record's mark, sent just before it was killed |
| 1.06 and on | The follower finds the mark raised, and waits for the record |

**Cause.** The test was wrong. A marked record may have been acknowledged, so the follower must wait for it (L12). A second copy cannot lock it in a real MinIO, which refuses the create of an object that exists
before it reads the body (`putObject` in `cmd/erasure-object.go`).

**Fix.** The proxy now watches from before the nodes start, and picks a record of which no copy has passed. The node that is killed is the one that wrote it, even if a busy machine has moved the lead. The limit is still 8 s.
The tests of the advice, and of a record on too few drives, had the same mistake.

Reading the code for other causes found [a bug in the campaign](slot-locked-during-a-campaign.md).

**Test.** `LastUpload` in `tests/e2e/durability/test_failed_drives.py`.
