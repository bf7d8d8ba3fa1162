# The horizon moved a moment early after a change of leader

State: fixed

Cost: The cluster's state gains a list of up to 16 spans. For one retention after a change of leader, the horizon trails
further by the time that was made up: usually a few milliseconds, and at most 1 s for each change.

**Found by** a sweep of fresh seeds of the simulator: 121068316 and 121074851 at commit 03af1bb.

**How it showed.** History went 85 and 31 ms before its retention was over, in true time. Reads got `TOOOLD`, and no
answer was wrong.

**Cause.** A new leader makes up to 1 s of lost time, from the last reading of a leader's clock that it heard. The last
commits may have been stamped by a clock that had since fallen behind that reading. They then aged at once by the
difference. In the first seed the leader had been frozen with its clock. In the second, a leader in between had started
without making up its own loss.

**Wrong guess.** The first plan was to make up time only from a reading of the epoch that stamped the last batch. That
explains the second seed alone.

**Fix.** The state lists the spans that leaders skipped, and neither history nor tokens age by them. A span is forgotten
once both horizons have passed it. One running total would have been simpler, but it would grow for ever in a cluster
that changes its leader more often than once in a retention.

**Test.** `MadeUpTime.DoesNotMoveTheHorizonEarly`. It replaces an expected failure that rested on one seed.
