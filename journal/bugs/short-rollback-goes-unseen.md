# A leader went on acknowledging after the store lost its last records

State: fixed if the newest records go, and open if a later one is spared

Cost: one more look for each record, beside the look at the gate

A model-made test removed three records under a writer. About 880 more writes were acknowledged behind the gap. A node looked for two records every 100 ms, and missed a gap between them.

Now each record is looked for once, after a record that was sent later has landed. To look only for the slot before would not do, since records land out of order.
Records that were already under way at the moment of the rollback can still be acknowledged.

**What is left.** If files are deleted one by one under a running leader, a heartbeat can land meanwhile and be spared. The gap then lies behind a record that has been found, and only the look every 100 ms may see it.
The removal of a second of records lost 3 writes in one run of 12, which fits that, though it was not traced. To see every such gap, each commit would have to look for the whole log since the cut.
Even that would not do: a record that goes just after its look leaves the same replies and the same store as one that goes just after the acknowledgement, which no writer can prevent.

**Test.** `Rollback.OfOneRecordFailsTheVeryNextCreate` and `Rollback.OfARecordThatLandedAfterTheNextIsSeen`. `Rollback.ThatSparesARecordWhichLandedMeanwhileFailsTheNextCreate` is expected to fail.
