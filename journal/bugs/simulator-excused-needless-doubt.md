# The simulator let the product excuse its own doubt of the time

State: fixed

Cost: none

**Found by** the lead's review of the simulator's excuses.

**Cause.** A refused age was excused once the product had reached a branch that doubts the clock, whatever the reason. And a plain
pause lasted at most as long as a token, so only freezes with the clock outlasted one.

**Fix.** The excuse begins when the plan's wrong, drifting and frozen clocks add up to 0.5 s. Reaching such a branch before that
fails the run. The longest pauses are half as long again as a token's life. The stricter check found nothing in 7,000 seeds.

**Test.** `Simulation.FixedSeeds`
