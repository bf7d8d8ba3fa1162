# An age that reached past a restart was too young

State: fixed

Cost: The cluster's state gains a field.

**Found by** the tester of the core, as a lead with no script: ages were up to 0.4 s too young in two runs.

**Cause.** The cluster's clock may be up to 1 s behind the wall clocks. A cold start stepped it to the date, so it gained
that lag as well as the time that it was down.

**Fix.** The state says how far the clock is behind, to within 10 ms, and a step at a new epoch keeps that lag. Slewing then
removes it, which can still shorten an age by 0.5%.

**Rejected.** Padding each age that crosses a step by 1 s would make it count from before the connection's own writes.

**Test.** `Ages.GainNothingFromAColdStartOfAClockThatWasALittleBehind`
