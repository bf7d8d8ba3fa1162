# The simulator's check of ages missed a step before a freeze

State: fixed; the answer was right

Cost: none

**Found by** the simulator (seed 12015241 at f5c8a4c4, with `--failing-minio`).

**How it showed.** An age of 29 µs read 130 ms below a timestamp that its connection had seen. No commit lay between the two.

**Cause.** A new leader stepped its clock over the failover, and was frozen with it for 3 s just after its first batch. By its clock the age reached back across that step, which is no time, so it rightly left the step out.
The check allows for that, but looked for steps by true time, in which this one was 3 s old.

**Fix.** The check also counts a step whose timestamp lies between the answer and what the connection had seen.

**Test.** The seed, which failed with the other fixes of dates in place, and passed once the check alone had changed.
