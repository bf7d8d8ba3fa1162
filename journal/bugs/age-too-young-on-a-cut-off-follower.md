# A cut-off follower's ages were too young after short freezes of the leader

State: fixed

Cost: an age that counts from the newest batch is older by the time that the batch took to arrive. A follower with a trusted clock that hears its
leader, but is over 5 s behind the log, now refuses ages, as one without always did.

**Found by** a tester of the core, in a random fault run.

**How it showed.** The leader was frozen twice for 0.42 s, with its monotonic clock. For as long as a follower stayed cut off, `GETAT -2s` there gave a
write that was 1.2 s old.

**Cause.** The follower counted on from the last time that a leader had told it. A loss of under a second is neither stepped nor noted, and nor is
a slew back, so that estimate ran ahead of the clock that stamped the later writes.

**Fix.** A node counts from the later of what it was told and its newest batch. No stamp that it has applied is then later than the reading, so no loss
can lie between the two. Either reading must have come within 5 s of a moment at which the View would have told of a freeze. That last rule also stops a
lagging follower from using a time told after a freeze whose note it has not applied. That case is from reading the code, and has no test of its own.

**Test.** `FollowerThatWasCutOffBeforeAFreeze.GivesNoAgeTooYoungIfTheFreezeWasShort`.
