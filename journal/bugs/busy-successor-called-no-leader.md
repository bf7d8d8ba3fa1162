# Writes got `NOLEADER` from a node that had a leader

State: fixed

Cost: none

**Found by** the audit on MinIO, seed 719154, in CI.

**How it showed.** The leader was killed in a flood, and replaced in 1.5 s. Two seconds after that, 29 writes that had been sent in between got `NOLEADER`, while others committed.

**Cause.** They had run out of time behind their node's window, since the new leader was overloaded too. But a write that was older than the link was always blamed on the lack of a leader.

**Fix.** Once a verdict has come since the node connected, such a write gets `OVERLOADED`.

**The check.** A read between two writes reports its commit's `OVERLOADED` as `LAGGING`, as the manual says, and `held-through-failover` took that for a read that was not held. It now judges such a read as it does the writes beside it.
The first version allowed it with no flood too, which its reviewer found. `failover-is-no-overload` rejects that, as the reviewer advised.

**Test.** `Overload.ABacklogThatTheNewLeaderIsTooBusyForDoesNotGetNoLeader`.
