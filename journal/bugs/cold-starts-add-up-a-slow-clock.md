# Each cold start by a slow clock puts the cluster's clock further behind

State: fixed

Cost: none

**Found by** a sweep of the simulator: seed 82001085, which fails alike at 64de7b3, b015df2 and c5417d4. No data is lost, and the seed shows no wrong answer.

**How it shows.** One of two nodes has a wall clock that is 384 ms slow, and it is the first to lead after each of three cold starts. After the third, the cluster's clock
is over 1 s behind and is disputed, though no machine's clock is off by 0.5 s. Dates from that start until the other nodes step the clock are refused for good.

**Cause.** `ClusterClock::Resume` starts from the earlier of the node's date and the store's, less `clock_lag`, so that ages across the stop are not too young.
That lag is measured against most clocks, and the node's own date is already behind those. So its error is taken off again at each cold start: with 200 ms,
the lag is 547 ms after three. The clock makes up 5 ms in a second, so 0.4 s is gone in 80 s, and only starts that close together add up.

**Why it stayed open.** No fix was tried. Taking the lag off the store's date alone would stop the sum, but S3 gives whole seconds, and a start that is too late makes ages too young,
which is a wrong answer in place of a refusal. The checker is unchanged, so a long sweep may fail such a seed again.

 Its control has one cold start.

**Fix.** With [the timeline](../dates-and-ages.md), an age does not depend on how far a cold start steps, so no lag is carried over. See `ColdStarts.DoNotAddUpTheErrorOfASlowClock`.
