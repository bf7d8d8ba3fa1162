# A fast clock on a successor made a date too new

State: fixed before its release

Cost: a date in the second before a pause or a failover reads earlier by 1% of its length

Two of 100,000 seeds gave a date that was 18 ms too new. A span's upper bound comes from a reading after it. A monotonic clock that gains 1% between the
two understates that bound, and the allowance for this stopped at 0.9 s. After a failover of 5 s, the bound was 50 ms short.

The first fix discounted only the time that the cluster's clock had skipped, and cured both seeds. The scenario written for it still failed, since
most of a failover is counted by the successor's own clock. The allowance now covers all the time between a span and its reading.
After a pause of over 100 s, dates in its last second may be refused.

**Test.** `DateBeforeAFailover.IsNotTooNewIfTheSuccessorsClockIsFast`.

The lower bound had the same flaw. With the cluster's clock 0.9 s ahead, one seed's date was just over 1 s too old. A date now leaves 20 ms for that.
