# On a full link, a child left a sound relay and never joined another

State: fixed

Cost: A follower that is changing over to a relay may hold up to 64 MiB of its records. The leader looks at its links again after each push of 32 KiB or more.

**Found by** the scenario `LeavesTheLeadersOwnWritersAFairShare`, which failed once after a shift of timing, and then on 4 of 200 seeds.

**How it showed.** Followers' commits fell from about 1,200 a second to 780 or 570, and stayed there. The leader was sending three or four
copies of each record over a link that was full with two.

**Causes.** The first made the child leave, and the others kept it away.

| Cause | Fix |
| --- | --- |
| The leader's look at its links is kept for 2 ms. A reply just after a record of 500 KiB denied any queue, so the relay got 25 ms to bring it. | A large push ends the look. |
| The child asked again for every record since the relay's last, even those that it had read from the store. They stood as a queue on its link. | It asks only for what it lacks. |
| It changed over only if a relay's record followed on from the leader's last push. Behind that queue none ever did. | Records read from the store count too, and a relay's wait until the leader's have reached them. The first of them ends the trial. |

**Wrong guess.** That a later reply should lengthen the relay's time. None came before the time was up.

**Tests.** `NarrowLeader.KeepsChildrenWithTheirRelaysBehindALargeRecord` and `ChildThatLeftItsRelay.JoinsOneThatIsAhead`. The first scenario is
unchanged, and passes on 400 of 400 seeds.
