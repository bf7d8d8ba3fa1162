# The Python client could not connect under eventlet

State: fixed

Cost: none

**Found by** a model-made test of the Python client.

**How it showed.** After `eventlet.monkey_patch()`, the client raised `AttributeError`.

**Cause.** It took `close` from the class of sockets, but eventlet's have it only as instances. It also [waits with `poll`](handlers-timeout-taken-for-the-sockets.md), which eventlet removes.

**Fix.** It calls the socket's own `close`. Where there is no `poll` it uses `select`, which eventlet replaces with one that lets other green threads run.

**Test.** `test_it_connects_with_the_sockets_that_eventlet_leaves` makes both changes. Reads, writes and snapshots were also run once under eventlet 0.33.1 itself.
