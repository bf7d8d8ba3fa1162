# Ages across a recovered tail were refused, and the clocks were blamed

State: the error is fixed. The refusal stays, as a limit of `durability deputies`.

Cost: none

**Found by** the simulator: about one seed in 300 with `--durable`, such as 394219356 at 3543f30f.

**How it showed.** Every seat crashed, and the tail came back from their disks some seconds later. An age that ended in the outage got "the clocks leapt, stood still or disagreed", though all were right.

**Cause.** A record's date in the store shows that its batches are no newer. A rebuilt record has none, so the timeline knows only that its batches were made before the next leader read them.
An age can neither show such a batch, which may be too young, nor leave it out for over 5 s. That is the doubt that a failover always leaves when a confirmation was never logged, but the calendar did not mark it as one.

| Option | Verdict |
| --- | --- |
| Date a batch by its seats' wall clocks | A panel can be frozen with all its clocks, and then take a write. An age would show that write too soon. |
| Have a seat say how long its process has held the tail | Sound, and it would answer ages that end after the seats' return. Not built: the time in which they were down stays in doubt. |
| **Mark the batch as in doubt until the next leader's start** | Chosen. No more ages are answered, but the error gives the true reason. |

**Fix.** A successor marks each batch that a panel may have confirmed, unless the store or the successor saw it within 1 s of its close. An age that the timeline refuses inside such a doubt gets the failover's error.
The simulator's rule for that error is unchanged. It reads the doubts from the calendar, so it now covers these refusals.

A tail of refusals alone did the same, in seed 5101822 at b57c35ba, since any verdict counted as a commit. Such a batch now needs no date, and those ages are answered.

**Tests.** `Recovering.AnAgeThatEndsInTheOutageIsInDoubtAndNoClockIsBlamed` and `ATailOfRefusalsLeavesNoAgeInDoubt`.
