# Two changes of leader on a slow store take longer than promised

State: open

Cost: none yet

The simulator's [lasting partitions](lasting-partitions.md) found it, in about one of 250 on stores from 0.25 to 0.9 s away. If the first new leader
is cut off too, a second change follows. Each takes some 20 requests in a row, and the promise allows 10 s, with 20 requests only above
0.3 s. The right node does lead in the end, in most cases seen within 4 s of the limit.

Waiting longer for late complaints makes the first choice better, but was tried at two and at four requests' time and left some, and
nothing chooses the winner of an election. A cure needs fewer requests in a row for an election, and each guards against a loss (L5 to L10).
So on a slow store the simulator cuts only the leader's links.

`Succession.OpenBugTakesTooLongOverTwoChangesOfLeaderOnASlowStore` shows it.
