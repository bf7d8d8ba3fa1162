# After a cold start with a slow clock, ages were wrong by the downtime

State: fixed

Cost: such ages get `ERR` with the cause, where the docs used to say that ages always work.

**Found by** the independent review of the log.

**How it showed.** A lone node restarted after 25 s with its wall clock 5 minutes slow. `GETAT -10s` gave a value that
had been replaced 25 s before. When a second node joined and the clock stepped, it gave one that was under 1 s old.

**Cause.** The cluster's clock starts from the earlier of two wall clocks, so it left the downtime out. The state
recorded the dispute, but only dates were checked against it.

**Fix.** With two clocks that disagree, nobody knows the downtime, so the right answer is a refusal. An age may not reach
back past an open dispute, nor past `ages_from`. A cold start moves `ages_from` up if a dispute was already open, if the
cluster's clock was known to be ahead, or if both wall clocks are behind the log.

**Test.** `Ages.AreRightOrRefusedAfterAColdStartWithASlowClock` in `tests/scenarios/clocks/ages_test.cc`, which fails without the fix.
