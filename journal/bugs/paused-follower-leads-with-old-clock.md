# A follower that had been paused led with a clock that was behind

State: fixed

Cost: none

**Found by** the independent review of the log.

**How it showed.** A follower was paused for 20 s, and its leader was killed. It woke and led with a clock 20 s behind, so
`GETAT -10s` was first too old and then, after the step, too young.

**Cause.** A probe's reply waited in its socket through the pause, and was dated by when it was read. The new leader
stepped no further than that estimate of the last leader's clock.

**Fix.** The reply was made at some time since the probe was sent, which bounds the last leader's clock from above. The
new leader steps as far into that range as both its own wall clock and the store's have come. Treating the case as a
cold start would have let one wrong clock, shared with a directory store, move the cluster's without limit.

**Test.** `TwoNodes.APausedFollowerLeadsWithTheRightTime` in `tests/scenarios/clocks/ages_test.cc`, which fails without the fix.
