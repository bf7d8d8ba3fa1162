# Deputies over 5 ms away make steady reads stop the log

State: open

Cost: none yet

**Found by** a model-made test of epochs and deputies.

**How it shows.** With no fault, nodes 6 ms apart, S3 30 ms away and 4,000 reads a second, the lead of 0.3.0 moved four times in 40 s, and 11% of reads failed.

**Cause.** `Deputies::VouchOr` starts a look for each late vouch, and abandons it when the vouch comes. The S3 back end still sends them all, 32 at a time, and the log's own looks wait behind them.

No fix has been tried.

**Test.** `DistantDeputies.OpenBugCauseMoreLooksThanS3CanServe` counts about 5,000 looks in a second, where S3 serves 1,066. It does not show the outage, since the simulated store does not queue looks.
