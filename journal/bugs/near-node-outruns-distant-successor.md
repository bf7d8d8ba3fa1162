# A leader that nobody could reach won its own handover for ever, if it was nearer to the store

State: fixed

Cost: If a distant successor dies at once, the others wait nine of its requests to the store, and not one lease.

**Found by** the second tester of the core, with two followers 250 ms from the store and the leader beside it.

**How it showed.** Every 4 s the leader handed over, and 1.2 s later it led again. The followers took no write in 45 s.

**Cause.** [The first fix](old-leader-wins-its-handover.md) made each node wait for the successor by its own distance from the store.

**Fix.** A complaint says how long its writer's requests take. The handover states nine times that in place of its lease, and so does the
successor's fence. Every node waits at least so long.

**Rejected.** Doubling only the old leader's wait takes several rounds, and a second node beside the store would still win.

**A wrong guess.** I took every node to know its distance from its last look at the log. One that has always been pushed the log has
never looked, so it now times one get before its first complaint.

**A bug in the fix,** found by its review. The time was that of the node's last complaint, however old, so one that had taken 0.85 s made a
failover on a quick store take 8 s. I capped it by the node's last whole look at the log, and the next review found that a node
whose reads are quick and whose creates are slow was then outrun again. So the cap applies only to a time that is over 5 s old.

**What is left.** A node's first complaint has only the time of its last look at the log. If it has become distant since, a near node can win
once, which is the case of [two handovers](two-handovers-on-a-slow-store.md).

**Tests.** `Succession.LeavesADistantSuccessorItsTimeThoughNearerNodesCouldWin`, `LeavesANearSuccessorNoMoreTimeForOneOldSlowComplaint` and
`LeavesItsTimeToASuccessorThatReadsQuicklyAndCreatesSlowly`
