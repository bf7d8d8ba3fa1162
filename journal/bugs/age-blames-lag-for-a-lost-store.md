# With deputies, a follower that has lost only the store says that it lags

State: fixed

Cost: none

**Found by** the simulator, with seed 2375, once an added listing had moved its schedule.

**How it shows.** A read by age waits 3.5 s and gets `LAGGING`, "could not catch up", from a node that has applied every batch. The guarantees say that a request which needs the store gets `UNAVAILABLE` there.

**Cause.** With deputies, an age needs the store's date from the node's own request. The request's failure was dropped, and the read took the error that all other waits end in.

**Fix.** The node keeps that failure. A read that waits in vain for the date, on a node that keeps up with the log, gets it. When the whole store has stopped, the answer is still `LAGGING`.

**Weighed and left.** Serving the age with a date that the leader fetches would need a new kind of proof. A rule in the checker for the old error would have been an excuse.

**Test.** `Vouching.AnAgeBlamesTheStoreOnAFollowerThatHasLostOnlyThat`.
