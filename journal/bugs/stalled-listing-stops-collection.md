# One stalled listing kept the logs of earlier epochs for four times as long

State: fixed

Cost: Where whole listings of the log really take over 3 s, each leader makes one more of them.

**Found by** the simulator: seed 772.

**How it showed.** A new leader was paused for 103 s while it listed the log. The last epoch's records then stayed for 7 minutes.

**Cause.** A slow listing of the whole log is followed by a pause of four times its length, for the sake of versioned buckets. The length
included the leader's own pause, and would have included an outage of the store.

**Fix.** A listing counts as at most 3 s, or as long as the one before it.

**Test.** `LogTest.CollectionSoonListsTheWholeLogAgainAfterOneListingThatStalled`
