# A node that was frozen with its clock waits for a push from a leader that is long gone

State: fixed

Cost: a follower that hears nothing for 200 ms reads the store, where it waited for up to 3/8 of a lease

**Found by** a sweep of the simulator: seed 50073976 at fba1dee and 64de7b3. No data is lost, and no answer is wrong.

**How it shows.** `n2` is frozen with its only clock from 78.1 s to 107.4 s. Its leader is frozen too from 79.4 s, so their link stays open. Two other nodes lead
meanwhile, and collect the log. As it wakes, `n2` sends a waiting `PIN` to the old leader. It first reads the store 843 ms later, which is 3/8 of the lease.
Then it jumps to a checkpoint, and answers `UNKNOWN`.

That answer is right, since the node has skipped the records that would hold the verdict. The seed fails because it comes late: the checker wants trouble
just before a jump, and does not count the wait as a part of the freeze.

Seed 100015400 shows the same wait at 64de7b3 and c5417d4. `n4` thaws at 10.61 s, with its leader frozen, and first tries the store 314 ms later. It is cut off from the store, so its
requests time out, and the wait leaves a gap between the two troubles that would excuse that.

**Cause.** By the node's clock its last push has only just come, so `Follower::PollTime` waits for the next, as it does when any leader falls silent.

**Fix.** It was left open at first, since a shorter wait for a push would make the followers of every idle leader poll the store. But an idle leader
also answers a probe every 100 ms. A follower now reads the store when it has had neither for two such intervals.

**Test.** `WriteAfterAFreeze.DoesNotWaitForAPushFromADeposedLeader`.
