# A follower stays behind a new leader on a narrow link

State: open

Cost: none yet

The independent audit found it. A leader that takes over a flood of writes, with its own link narrow both ways, pushes
the backlog to every follower. Replies to probes queue behind that, and followers get `LAGGING`. In the simulator, at 60
KB a second, the worst lag is about 12 s. At 150 KB it is 2.5 s.

[Overload](../overload.md#a-follower-on-a-narrow-link) has the one attempt, which withheld pushes from late followers,
and starved writers.

`NarrowLink.OpenBugLeavesAFollowerBehindANewLeader` shows it.
