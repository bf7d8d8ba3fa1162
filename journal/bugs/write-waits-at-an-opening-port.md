# A write that waited through a pause at a port that had just opened was applied

State: fixed

Cost: none

**Found by** [a model-made review of excuses](../review-of-excuses.md). The earlier test of this fault usually sent nothing.

**How it showed.** A node was paused as soon as its port took a connection. A `SET` waited there for 6 s and got `OK`, where the manual says `LAGGING`. So it could replace a newer value.

**Cause.** The listener counted a connection's wait from when it began to accept. The port opens a little earlier, on another thread.

**Fix.** The wait counts from just before the port opens.

**Test.** `test_a_write_sent_to_a_node_that_was_paused_as_its_port_opened_is_refused`. It races for a short gap, so without the fix it need not fail every time.
