# After a pause, a whole pipeline got UNAVAILABLE from a sound store

State: fixed

Cost: after a large read has failed, the next may wait 1 s more

**Found by** a tester of the core. A node was stopped for 5 s during 3,000 pipelined `RANGE`s, and 2,444 failed.

**Cause.** Pipelined reads share one allowance for waiting in vain. The read that the pause held up was charged the whole pause, so those behind it were not tried.

**Fix.** One read is charged at most a request's time limit. That one read may still fail, since its time is up. The tester's case now gives one failure or none.

**Test.** `ReadPatience.OutlastsOneReadThatAPauseHeldUpButNotASecondFailure`. A test on real processes passed without the fix, perhaps since the store's reply can win the race with the timer, and was dropped.
