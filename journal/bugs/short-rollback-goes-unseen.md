# A leader went on acknowledging after the store lost its last records

State: fixed if the newest records go, and bounded if a later one is spared

Cost: one more look for each record, beside the look at the gate; up to one listing of the log each second

A model-made test removed three records under a writer. About 880 more writes were acknowledged behind the gap. A node looked for two records every 100 ms, and missed a gap between them.

Now each record is looked for once, after a record that was sent later has landed. To look only for the slot before would not do, since records land out of order.
Records that were already under way at the moment of the rollback can still be acknowledged.

**A spared record.** If files are deleted one by one under a running leader, a heartbeat can land meanwhile and be spared. The gap then lies behind a record that has been found, and only the look every 100 ms may see it.
The removal of a second of records lost 3 writes in one run of 12, which fits that, though it was not traced. To see every such gap, each commit would have to look for the whole log since the cut.
Even that would not do: a record that goes just after its look leaves the same replies and the same store as one that goes just after the acknowledgement, which no writer can prevent.

So the leader now lists its log since the newest root's cut, and pauses for 20 times as long as that took, from 1 to 30 s. The first plan was to exit at a gap. That would have made a loss certain, which
the next checkpoint used to prevent, since the leader still has every row. It therefore asks for a checkpoint at once. It stops only if ten more listings show the gap uncovered, or if the root has gone too, and perhaps its tables.
On MinIO it then waits for the record, and does not exit.

**What is left.** Writes behind the gap are lost if the leader dies before that checkpoint, or cannot make it.

**Test.** `test_leader_covers_a_gap_in_its_log_with_a_checkpoint`, `Gap.*`, `Rollback.OfOneRecordFailsTheVeryNextCreate` and `Rollback.OfARecordThatLandedAfterTheNextIsSeen`. `Rollback.ThatSparesARecordWhichLandedMeanwhileFailsTheNextCreate` is expected to fail.
