# A store that failed half of all requests deposed a sound leader

State: fixed

Cost: a leader that is cut off from a store which is also flaky is replaced after 5 s, and not after a lease

One knock that the store answered counted as its opinion that the leader had failed, though the follower had only been luckier. A node whose own requests have lately failed now waits longer for that opinion.
[The design](../riding-out-trouble.md#a-store-that-fails-half-of-all-requests) has the figures.

Tests: `FlakyStore.DeposesNoLeaderThoughItsFollowersAreLucky` and `BallotTest.LeavesALeaderThatAnswersMoreTimeWithAFlakyStore`.
