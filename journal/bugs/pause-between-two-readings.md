# A pause between two readings of the clock stepped the cluster's

State: fixed

Cost: none

**Found by** a tester who looked for siblings of [the late handover](late-handover-skips-its-look.md), and chose the instant of a pause with a debugger. The window is under a microsecond.

**How it showed.** With one or two nodes, the cluster's clock stepped ahead by the whole pause. It was then found ahead, and all earlier dates were refused.

**Cause.** The leader read its own clock, and then the wall clock and the store's. A pause between them counted as a lead of both.

**Fix.** A round of votes that took over 0.1 s is dropped.

**What was left.** A pause of 8 s between the two readings that close a batch is taken for a freeze, so ages that reach back past it are refused. One in the look at the store's clock opens a brief dispute. No answer is wrong.
Those have no test, since only a debugger can stop a node there.

**Test.** `ClusterClock.TakesNoPauseBetweenItsReadingsForALead`

**The rest** went with [the timeline](../dates-and-ages.md). The store's date is read between two readings of the leader's clock, so a pause only widens its bounds. That is from reading the code, and has no test.
A round of votes is now dropped after 10 ms.
