# One follower with no route to its peers deposes a sound leader

State: open

Cost: none yet

**Found by** a model-made test of epochs and deputies.

**How it shows.** One follower's dials fail at once, and the store holds creates for 0.7 s, which is under the lease. That follower takes the lead, and the others' writes wait 1.7 s until it moves again.

**Cause.** `Ballot::OnAnswer` takes a failed dial for a dead peer, and `Election::CarriedAt` counts those as votes after half a lease of silence.

No fix has been tried.

**Test.** `CostlyElection.OpenBugIsWonByAFollowerWithNoRouteToItsPeers`.
