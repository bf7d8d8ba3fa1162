# One wrong wall clock had two votes

State: fixed

Cost: for up to 10 s after nodes go quiet, the rest may lack a majority for a step.

**Found by** the independent review of the log.

**How it showed.** Of two nodes, the follower was an hour fast. It restarted at another address, and the cluster's clock
stepped by an hour. Also, a leader that was 1.4 s fast outvoted its follower and the store.

**Cause.** The leader counted the dead link's last report beside the live one. And the store's date was replaced by the
leader's own if they were within 1.5 s, though 1 s is enough for a step.

**Fix.** A node that has gone quiet abstains, and so does a second link of one name. That also covers a machine that comes
back under a new name. The store's date is now never put more than 1 s after what the store said, which is all that
its whole seconds can hide.

Several live nodes on one machine still have a vote each: nothing tells the leader that they share a clock.

**Tests.** `TwoNodes.AWrongClockThatComesBackAtOtherAddressesHasOneVote` and
`TwoNodes.ALeaderThatIsALittleFastDoesNotBorrowTheStoresVote` in `tests/scenarios/clocks/ages_test.cc`. Both fail without the fix.
