# A store that lost a claim let a paused leader lead beside its successor

State: fixed before its release

Cost: four to eight more looks a second

[The review of changed tests](../changed-tests.md) found it. A gate was one object. If the store lost it while the old leader was paused, that leader
woke, found its gate open, and acknowledged writes that its successor never saw.

A look now also asks for the next epoch's door, if none has for 125 ms, which is half of the least silence before a takeover. A leader whose clock stood still through the pause can still lead for
that long. The guarantees assume that the store keeps its objects.

**Test.** `LostClaim.IsNoticedByALeaderThatComesBackAfterItsLease`.
