# A write that was confirmed just after a freeze was dated from before it

State: fixed

Cost: if a leader dies within a second of a leap of its wall clock, dates are refused from its last second's writes to the next leader's start

**Found by** the simulator's check that no date shows a write that a later `LATEST` read lacked, in 1 of its first 3,500 seeds.

**How it showed.** A record landed, and its leader was frozen with its clock for 3 s. It thawed, served `LATEST` without the write, confirmed it, wrote another batch and died. Every date in the freeze showed the write.

**Cause.** A leader times a confirmation on its monotonic clock, so it logged this one as prompt. It would have noticed the freeze by the time that it dated the batch, but its successor did not look.

**Fix.** A successor takes the word only if the leader's wall clock neither leapt nor came into dispute afterwards. Otherwise [the batch is in doubt](../dates-in-doubt.md).

**A leader that lived** had a like fault, which 1 seed found. It showed a batch from the end of the freeze, though the store held it up for longer. It now counts both.

**What is left,** on paper. If that clock was in dispute already, the log holds no reading of it that could show the freeze.

**Tests.** `ConfirmedAtAThaw` and `ExactDates.CountBothAFreezeAndTheStallThatFollowsIt`.
