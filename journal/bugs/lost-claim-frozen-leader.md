# A leader that was frozen with its clock acknowledged writes after the store had lost its successor's claim

State: fixed

Cost: each look is two requests, side by side

**Found by** a model-made test of clocks and stores. Up to 74 acknowledged writes were lost in a trial.

**Cause.** [The first fix](lost-claim-opens-the-gate.md) asked for the next door only every 125 ms, by the leader's own clock, which had not counted the freeze.

**Fix.** The timer is gone. Every look asks for the door, or reads the gate's [latch](../latches.md).

**Test.** `LostClaim.LetsNoLeaderThatWasFrozenWithItsClockAcknowledge`.
