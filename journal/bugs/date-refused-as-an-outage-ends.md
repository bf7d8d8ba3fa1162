# A date inside an outage of the store got LAGGING just after it ended

State: fixed

Cost: a node that lags but is applying the log holds such a read for up to 3.5 s, where it refused it at once

**Found by** CI's audit on a directory (`past-reads-go-on`, seed 630554), once.

**How it showed.** 70 ms after an outage of 7.5 s, a follower refused a date inside it at once, though its `INFO` had shown a timestamp 2.8 s later.

**Cause.** The record shows that the follower read the new leader's first batch from the store about 50 ms before it heard that leader. That batch dates nothing, so the
read had to wait for a later one. But a read waited only if the node had been current in the last 5 s, and one batch in the store does not show that.

**Fix.** A date that the applied log has passed needs only more of the log, and no leader's word. So it waits while the node has applied a batch in the last 5 s.
Other reads do need the node to be current, and are refused as before.

**Test.** `DateSettling.IsAwaitedByANodeThatReadsTheEndOfAnOutageBeforeItHearsTheLeader`.
