# Deputies over 5 ms away make steady reads stop the log

State: fixed

Cost: none

**Found by** a model-made test of epochs and deputies.

**How it shows.** With no fault, nodes 6 ms apart, S3 30 ms away and 4,000 reads a second, the lead of 0.3.0 moved four times in 40 s, and 11% of reads failed.

**Cause.** `Deputies::VouchOr` starts a look for each late vouch, and abandons it when the vouch comes. The S3 back end still sends them all, 32 at a time, and the log's own looks wait behind them.

**Fix.** Late vouches share at most eight looks, and each counts until the store has answered it. In the same run the lead then stayed, and none of 158,000 reads failed.

**Test.** `DistantDeputies.CauseNoMoreLooksThanS3CanServe`.
