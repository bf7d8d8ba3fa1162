# Two steps of the clock made every date between them unreadable

State: fixed

Cost: the cluster's state has one more added field, of at most 16 spans.

**Found by** the independent check of clients' histories.

**How it showed.** Two bursts of handovers each ended in a step. A date between them, at which the clock had been
right, got `ERR` for as long as it was retained.

**Cause.** The state held one span of doubtful dates, and each step stretched it.

**Fix.** Earlier spans are kept in a list until the horizon passes them. Past 16, the closest two are joined, which
refuses the fewest good dates. Handovers also [no longer cause steps](age-too-young.md).

**Test.** `Ages.DatesBetweenTwoStepsStayReadable` in `tests/scenarios/clocks/ages_test.cc`, which fails without the fix.
