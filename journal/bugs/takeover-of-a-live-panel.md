# A mistaken takeover lost writes, allowed stale reads and forked the log

State: fixed, but for reads on a panel whose every clock stood still

Cost: with deputies, a commit on Amazon's S3 takes two requests, and reads outlast a stall by only 30 s; a takeover takes 34 s

Model-made tests of clocks and of epochs found it. In a cut of 5 s a node advised `varve takeover`. The old panel was alive, so it served stale reads, and acknowledged 20 writes
beyond the seal. Those records confirmed each other, so every reader called the new start corrupt, and nobody could lead again.

The operator's word stood in for a dismissal, and nothing told the panel. Now only the store's gate confirms a record, which ends the losses and the fork with no clock.
A vouch counts only within 30 s of a look that found the gate open, and `takeover` waits that out after it has closed the gate.

The leader's clock alone would not do, since a suspended machine is just what an operator takes for dead. So each deputy's answer carries its own clock, which the leader
compares with the last answer before that look. To ask the store only after a request had stalled was not tried: a leader that was suspended sees no stall.

**What is left** is a panel whose [every clock stood still](every-clock-stopped.md).

**Test.** `Dismissing.AMistakenTakeover*`. The one with every clock stopped is expected to fail.
