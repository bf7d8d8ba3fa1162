# After a long pause of a leader whose clock is disputed, dates lacked writes

State: fixed

Cost: such dates are refused, for as long as the clock has gained

**Found by** the simulator, in seed 347 once [a change to campaigns](rivals-spoil-a-slow-campaign.md) had redrawn it.

**How it showed.** A lone node's wall clock was 2.6 s slow, and its monotonic clock 1% fast. It was paused for 134 s. Dates up to 0.45 s after its next write lacked that write.

**Cause.** A span of the timeline takes its lower bounds from readings before it, and a reader allows for 2 s of drift since those. The span that held the pause, and the next,
rested on readings from before it. The cluster's clock had gained 1.3 s meanwhile, so later commits seemed to be that much newer.

**Fix.** `Dater` lowers such a bound by what the clock can have gained since the readings, but no further than the readings after the span show. So nothing changes without a pause or stall of over a second.

**Test.** `DatesAfterALongPause.LackNoWriteThoughADisputedClockHasGainedInIt`. The seed passes with the same schedule.
