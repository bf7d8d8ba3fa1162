# The simulator let the product excuse its own doubt of the time

State: fixed

Cost: none

**Found by** the lead's review of the simulator's excuses.

**Cause.** A refused age was excused once the product had reached a branch that doubts the clock, whatever the reason. And a plain
pause lasted at most as long as a token, so only freezes with the clock outlasted one.

**Fix.** The excuse begins when the plan's wrong, drifting and frozen clocks add up to 0.5 s. Reaching such a branch before that
fails the run. The longest pauses are half as long again as a token's life.

**What it showed.** In seeds 155 and 2010, dates were refused with no faulty clock. A new leader that had not heard the last one to its
end made up none of the time that the last batch took to reach it, which can be up to 1 s. It now makes that up as far as the
wall clocks and its last reading both allow.

**Test.** `Simulation.FixedSeeds`
