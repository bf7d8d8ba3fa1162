# A node that started during a partition did not count towards any successor

State: fixed

Cost: none

**Found by** the simulator's lasting partitions: seed 903000315.

**How it showed.** Two nodes were each reached by four of seven. The leader, which three reached, said that no other would do better.

**Cause.** A complaint says which peers its writer could dial, and a node learned of its peers only from a leader. One that had just
started named none, so each of the two seemed to be reached by three.

**Fix.** A survey's hello says who is calling, and the node that is called adds the caller to those that it dials.

**Rejected.** Presuming that a way to a node is also a way back. A node whose peer port is blocked can dial everyone, and would seem the best.

**What the fix broke.** A starting node that had been called, and was then asked for a survey before it knew of any leader, crashed.
Seed 908005701 showed that, and it is fixed too.

**Tests.** `Succession.CountsANodeThatStartedDuringThePartition` and `Survey.IsAnsweredByANodeThatKnowsACallerButHasYetToReadTheStore`
