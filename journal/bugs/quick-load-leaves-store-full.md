# A store that a quick load filled stays full

State: fixed

Cost: a burst of large values raises the budget of background writes at once

**Found by** a model-made test of stores under strain.

**How it shows.** Documents of 75 KB fill a new store of 1 GiB at 300 MB a second or more. Three quarters are deleted, with a retention of 1 s, yet five minutes later every write still gets `FULL`. After a load at 50 MB a second, writes resume in seconds.

**Cause.** Commits do not wait for the part of the reserve that compaction needs, so the store fills before that part exists. A drain is sized by the reserve that is wanted, and is no smaller after it has failed.

**Fix.** The budget counts large values as they arrive, so the reserve keeps up. And each step is planned for the room that the reserve has measured, down to one blob or one table of each run. After a failure it plans for half.

**Attempts.** Sizing the step was not enough at first: a quarter of the log's share was always held back, which was all that there was. Now at most half of a short reserve is. Having commits wait for the step's share was rejected, since a restored cluster would refuse writes until it had uploaded hundreds of megabytes.

**Test.** `DeletedRows.AreFreedThoughTheLoadOutranTheReserve`. A delay of bulk uploads stands for the pacing.
