# A mistaken takeover lost writes, allowed stale reads and forked the log

State: fixed, but for reads on a panel whose every clock stood still

Cost: with deputies, a commit on Amazon's S3 takes two requests, and reads outlast a stall by only 30 s; a takeover takes 34 s

Model-made tests of clocks and of epochs found it. In a cut of 5 s a node advised `varve takeover`. The old panel was alive, so it served stale reads, and acknowledged 20 writes
beyond the seal. Those records confirmed each other, so every reader called the new start corrupt, and nobody could lead again.

The operator's word stood in for a dismissal, and nothing told the panel. Now only the store's gate confirms a record, which ends the losses and the fork with no clock.
A vouch counts only within 30 s of a look that found the gate open, and `takeover` waits that out after it has closed the gate.

The leader's clock alone would not do, since a suspended machine is just what an operator takes for dead. So each deputy's answer carries its own clock, which the leader
compares with the last answer before that look. To ask the store only after a request had stalled was not tried: a leader that was suspended sees no stall.

**What is left.** If every member's clock stood still, and the leader has no host clock, the panel is in the same state as before the takeover. It serves stale reads until
it reaches the store, for 30 s at most. Only a request to the store for each read could tell, which is `deputies 0`. A node on an image of a live member's disk allows the
same reads, though no longer a lost write. Its word could be outwaited too, at 32 s for each restart of a whole panel. That was not tried.

**Test.** `Dismissing.AMistakenTakeover*`. The one with every clock stopped is expected to fail.
