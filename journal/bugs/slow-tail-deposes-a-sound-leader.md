# A store with a slow tail deposed a sound leader, again and again

State: fixed

Cost: a store that stalls many requests gets a copy of each of them

With a tenth of requests 1 to 10 s late, five nodes went through 5 to 7 epochs in a minute, and served no `LATEST` read for 26 to 39 s of it. Copies of slow requests were capped at 5%, so
the log waited out most stalls, and a follower whose own requests were lucky took over.

The cap is for a store that is slow for every request, where a copy only adds load. A copy that is answered in the usual time shows that this is not such a store, and now costs nothing.
[The design](../riding-out-trouble.md#a-slow-tail) has the figures.

Tests: `S3.EveryStalledRequestIsOvertakenThoughOneInFourStalls` and `HedgeTimer.HedgesCostNothingIfOneIsAnsweredInTheUsualTime`.
