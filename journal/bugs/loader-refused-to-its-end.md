# After a long pause, a loader that kept its socket full was refused for as long as it went on

State: fixed

Cost: A write that began over 8 MiB behind what the node's socket held is no longer taken for late.

**Found by** the review of the fixes for late writes. c7f69b5 has it too.

**How it showed.** One connection streamed small writes through a pause of 6 s, and 8 million in a row then got `LAGGING`.

**Cause.** What waited through a pause is told from what came later by finding the socket empty. A sender that is quicker than the refusals
never lets it be.

**Fix.** The doubt also ends 8 MiB after what the socket held, which is more than a client's kernel holds by default.

**Test.** `test_a_loader_that_never_lets_its_socket_drain_is_served_again_after_a_long_pause`
