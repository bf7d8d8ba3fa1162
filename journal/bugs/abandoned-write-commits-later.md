# A write that a stock client gave up on committed minutes later

State: partly fixed

Cost: a cut of 6 s resets a client's connection, even an idle one; an idle connection costs a probe every 2 s, and a busy one a system call a second

Known from earlier fault runs, and shown with redis-py: a `SET` timed out on a node that was paused for 2 s, or cut off
for 8 or 53 s. The client closed, and wrote a newer value elsewhere. When the fault ended the old `SET` committed.

The node read a socket's bytes before its close or reset, and kept a silent connection for minutes. Now:

A reset drops the unread input. A close that came after 0.1 s or more with no traffic either way is a timeout, so the
writes not yet started get `LAGGING`. The kernel's own times of the last data and the last packet tell that even after a
pause. A close straight after the data is a pipeline's half-close, and is served.

An idle connection is probed after 2 s, and reset after 6 s of silence, so the late bytes meet a reset. The kernel does
not probe while replies are in flight, so the node's inspection makes the same test then. A handshake that was cut short
is forgotten after 7 s; no test covers that.

`TCP_USER_TIMEOUT` was considered and not tried: by its manual it also ends a connection whose reader keeps its window
shut, which is any client that rests with a large reply unread.

What cannot be closed. A client's giving up is an event on its own machine, and its kernel sends the close behind the
data. So bytes that were held up by a cut shorter than the 6 s, by a path that drops data but passes probes, or in a
proxy that keeps its own connection alive, look exactly like a fresh write: RESP carries no time of sending. A shorter
silence would narrow that and never end it, and would reset connections on every hiccup. A client that closes within 0.1
s looks like a half-close. And a write that the node has already sent to the leader cannot be recalled. Those outcomes
are unknown to the client, as they are with Redis.

Tests: `tests/e2e/test_late_writes.py`. The one with a proxy shows what is left, and is expected to fail.
