# A write just after a pause was refused at once as too late

State: fixed

Cost: none

The simulator found it and excused it. The audit then met it in two runs on real processes, so it could fail CI.

A probe's reply that had waited through a pause of 6.5 s set the node's idea of the leader's clock back by as much. The
next write got a deadline that had already passed, and `OVERLOADED`.

The node now works out how long a reply has waited at the least: the time since the last reply, less 5% for drift, less
what the leader's clock has gained, and never more than the round trip. It adds that to the deadlines of writes, and to
nothing else. After a pause of a minute or more, that 5% can still use up a write's time, so the simulator's excuse
remains.

Three first versions of the test passed without the fix, since the pushes that had queued behind the reply showed the
time.

`Refusals.SpareAWriteJustAfterAReplyHasWaitedOutAPause` shows it.
