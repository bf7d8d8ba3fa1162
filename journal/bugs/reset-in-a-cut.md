# A reset during a cut hung clients, and made ioredis drop its watch

State: fixed

Cost: a dead client's connection keeps its place until the kernel gives up, about 15 minutes, as in 0.1.0. While the node is paused, the kernel ends a cut connection after 9 s and not 6.

**Found by** the third independent review of the clients. It came with [the fix for late writes](abandoned-write-commits-later.md).

**How it showed.** All after a cut of 8 s, and none in 0.1.0:
- ioredis sent again a transaction whose `EXEC` had been judged nil, now with no watch. A counter fell from 277 to 164.
- 18 of 20 threads of redis-py waited for ever, and Varve's own client for minutes.
- An idle pool's next call failed, however much later.

**Cause.** The node reset a connection that had been silent for 6 s. That threw away the replies, and a reset is sent once, so the cut swallowed it.

**Fix.** Every such connection is treated as one inside a transaction already was: it may change nothing more, and is drained. The kernel resends replies and a close
until they arrive. Its own limit stays, at 9 s, for a node that is paused and so cannot see the cut.

**A wrong turn.** The first fix spared only connections that owed the reply to a write, which took two more offsets and left the hangs.

**Tests**, in `tests/e2e/writes`: `test_a_client_that_only_waits_gets_its_reply_and_the_close_after_a_cut`. Three tests waited for the reset itself. They now wait
for the close, or as long as they used to allow, and the late write must still not apply.
