# A leader went on acknowledging after the store lost its last records

State: fixed

Cost: one more look for each record, beside the look at the gate

A model-made test removed three records under a writer. About 880 more writes were acknowledged behind the gap. A node looked for two records every 100 ms, and missed a gap between them.

Now each record is looked for once, after a record that was sent later has landed. To look only for the slot before would not do, since records land out of order.
Records that were already under way at the moment of the rollback can still be acknowledged.

**Test.** `Rollback.OfOneRecordFailsTheVeryNextCreate` and `Rollback.OfARecordThatLandedAfterTheNextIsSeen`.
