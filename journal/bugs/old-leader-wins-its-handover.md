# On a slow store, an unreachable leader won its own handover again and again

State: fixed

Cost: if a named successor fails on a slow store, the others wait nine requests' time, not a lease. The old leader waits an eighth of a lease and twelve requests more.

The second independent review of the core found it, on a store 0.42 s away. No other node led for 70 s, and `STEPDOWN` failed
with no fault at all.

The named successor had one lease. It needs about nine requests to find the handover and fence after it, and the old
leader, who knew first, was a request ahead. The wait now scales with a node's own last look at the tail, and is longest for the node that handed over.

`SlowStore.LetsTheNamedSuccessorTakeOver` and `IsServedByAnotherNodeIfTheLeaderIsCutOff` show it.
