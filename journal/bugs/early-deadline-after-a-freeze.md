# A write just after a freeze is refused at once

State: fixed

Cost: a follower dials its leader again after a freeze of 0.25 s or more

**Found by** the simulator, at seeds 20048908 and 30027641 of commit d52d0aa.

**How it showed.** A follower was frozen with its monotonic clock for 3.6 s. A write that it took after the thaw got `OVERLOADED` within 6 ms.

**Cause.** A write's deadline is the leader's last reported time, carried forward on the follower's clock, plus 2.9 s. The host's clock had shown
the freeze, but the estimate was still short by its length, so the deadline had passed before the write left. After an ordinary pause the link
breaks for silence. With the clock stopped, the follower saw no silence.

**Fix.** A follower breaks a link that has lived through 0.25 s of noticed freezes. Writes then wait for the first reply on the next link, as they
always do, and get their deadlines from it. A node with no host clock can still send a write before anything shows it the freeze.

**What lost.** Adding the lost time to the estimate would make a deadline late after a false alarm, and a late deadline is unsafe. Breaking the link
after any freeze made a node hang up for 30 ms of one, which a seed of the fuzz target `to_follower` showed.

**Test.** `WriteAfterAFreeze.IsNotRefusedByTheClockOfBefore`.
