# One follower with no route to its peers deposes a sound leader

State: fixed

Cost: the only survivor of three or more nodes waits a lease, not half of one

**Found by** a model-made test of epochs and deputies.

**How it shows.** One follower's dials fail at once, and the store holds creates for 0.7 s, which is under the lease. That follower takes the lead, and the others' writes wait 1.7 s until it moves again.

**Cause.** `Ballot::OnAnswer` takes a failed dial for a dead peer, and `Election::CarriedAt` counts those as votes after half a lease of silence.

**Fix.** Failed dials count for nothing if no other follower agrees, or if the leader has written since this node lost its link.

Never to count them was tried first. That doubled the failover of two nodes, and with a long lease it cost `RECENT` reads. The first of the two rules alone missed a follower that was cut off before it had heard of the third node.
In a cluster of two, a cut and a stall that begin together still look like the leader's death.

**Test.** `CostlyElection.IsNotWonByAFollowerWithNoRouteToItsPeers`, `BallotTest.CountsNoRefusalsIfEveryNodeRefuses`.
