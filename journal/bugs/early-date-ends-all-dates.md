# With one slow clock, a late answer from the store ended all reads by date

State: fixed

Cost: none

**Found by** a tester of the core, with a lone node on MinIO whose wall clock was 5 s slow. After one delayed answer, the log said that the cluster's clock was 1.8 s ahead, and every earlier date was refused for good.

**Cause.** With under three nodes the store has a vote. Its date is cut to whole seconds and reads early by any delay, but voted as if exact, and made a majority with the slow clock.

**Fix.** Where the node's own clock does not bear that date out, only the latest that the store's clock can say may find the cluster's ahead.
Using that bound always was the first idea. It would overlook a clock that really is 1 to 2 s ahead of both, and so trade a refusal for a wrong date.
A slow clock that is within 1.5 s of the late date still counts as bearing it out, and a tester of the fix got the refusal with one that was 2 s slow.

**Test.** `LoneNode.WithASlowClockKeepsItsDatesThoughTheStoreGivesAnEarlyOne`.

**The rest** went with [the timeline](../dates-and-ages.md), in which every reading of the store's clock is an interval. See `LoneNode.KeepsItsDatesIfItsClockIsAboutAsSlow`.
