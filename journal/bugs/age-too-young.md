# Changes of leader made reads by age too young

State: fixed

Cost: an age that reaches back past a step by the majority of clocks gets `ERR`. The cluster's state has one more added field.

**Found by** the independent check of clients' histories.

**How it showed.** On a store that takes 200 ms, with every clock right, five handovers made `GETAT -2s` return
writes that were 0.8 s old.

**Cause.** A new leader's clock went on from the last batch's timestamp, as of when it read that batch. So each
change lost the time of one create. The losses added up to a step, and an age was counted across the step.

**Fix.** The new leader makes up the loss at once, from the last leader's clock as its probes told it. It does so only
if it heard that leader to its end, since an older reading may be of a clock that later commits fell behind.

A step by the majority can still come, when wall clocks are corrected. Nothing then shows whether the cluster's clock
had lost time or the wall clocks jumped, so the state records `ages_from`, and an age that reaches back past it is
refused with the cause. Counting such an age on the steady clock would be right only in the second case.

The simulator and the audit accept that refusal only after the clocks have been at odds.

**Tests.** `Ages.ChangesOfLeaderLoseNoTime` and `Ages.ThatReachPastAStepAreRefusedAndTheRestAreServed`, in
`tests/scenarios/clocks/ages_test.cc`. Both fail without the fix.
