# A long drain of blobs kept dead rows from being purged

State: fixed

Cost: none.

**Found by** loading 3 TB. Tables did not shrink in 4.7 minutes, and one pass over the blobs would have taken 30 to 80.

**Cause.** A purge ran only when no merge was under way and no table was due for a drain.

**Fix.** The three take turns, by [one budget](../one-budget.md).

**Test.** `OneBudget.LongDrainOfBlobsLeavesPurgesTheirTurns`
