# A write that a stock client gave up on committed minutes later

State: fixed for writes with `NOTAFTER`; no server can fix the rest

Cost: a cut of 6 s ends a client's connection, even an idle one; each connection costs a system call a second, and an idle one a probe too; the first writes after a missed probe, or a backlog after a pause of 1 s, wait 0.25 to 1 s

Known from earlier fault runs, and shown with redis-py: a `SET` timed out on a node that was paused for 2 s, or cut off
for 8 or 53 s. The client closed, and wrote a newer value elsewhere. When the fault ended the old `SET` committed.

The node read a socket's bytes before its close or reset, and kept a silent connection for minutes. Now:

A reset drops the unread input. A close that came after 0.1 s or more with no traffic either way is a timeout, so the
waiting writes get `LAGGING`. The kernel's own times of the last data and the last packet tell that even after a
pause. A close straight after the data is a pipeline's half-close, and is served. That rule was [later narrowed](good-writes-taken-for-abandoned.md) to nodes that meet a fault.

An idle connection is probed every second, and reset after 6 s of silence, so the late bytes meet a reset. The kernel does
not probe while replies are in flight, so the node's inspection makes the same test then. A handshake that was cut short
is forgotten after 7 s; no test covers that.

`TCP_USER_TIMEOUT` was considered and not tried: by its manual it also ends a connection whose reader keeps its window
shut, which is any client that rests with a large reply unread.

A write that the node had started still went on: through its upload, the wait for a leader, and again to the next leader
after a fence. A submission now shares a flag with its session. Once the client has given up, or its connection is gone,
the time to judge the write has passed, so the existing rules for late writes keep it back.

A shorter cut ends with the write and the close arriving together, like a pipeline's half-close. So the node notes a
missed probe. For 12 s after one, which covers the kernel's doubling waits between resends, the next input waits 0.25 s,
and a close in that time is giving up. Taking every close that comes with a request for giving up was rejected: it would
drop the last write of a healthy client that sends and closes, which Redis applies.

The independent review of this fix found two holes. The 0.25 s ran from the first byte, so on a narrow link a large write and
its close came after it. And a short pause does what a cut does if the request is larger than the node's window: its tail and the
close wait in the client's kernel, and arrive together. Now a pause of over 1 s with 16 KiB waiting counts like a missed probe. The
node reads on, and holds writes until input has stopped for 0.25 s. It holds them for 1 s at most, since some clients never
stop sending, but a later close still counts as giving up.

## What no server can close

[The proof](../late-writes.md#a-stock-clients-abandoned-write-lands-late) is with the decision to add `NOTAFTER`.

| What remains | The write can be judged until |
| --- | --- |
| It had left for the leader when the node saw the close | 2.9 s after its turn, and 0.5 s more for each MiB |
| A cut of under 2.5 s, or of under 5 s if a pause of under 2.5 s hid it. Kernels probe in whole seconds, and the node looks once a second. | As long after the resend, which comes within twice the cut's length |
| A cut of under 6 s, or [9 s in a pause](pause-hides-a-longer-cut.md), if the client gives up without closing | The same |
| The client closed within [0.5 s of a reply](busy-connection-gives-up-unseen.md), and within 0.1 s of traffic or with no fault, so it looked like a half-close | A reply has met the closed socket, and its reset has come back |
| A pipeline that takes over 1 s to arrive after the fault, or lay behind a full window in a pause of under 1 s | A reply has met the closed socket, and its reset has come back |
| A cut while the client's machine had no room for replies, if it ends before three probes have gone unanswered. They are up to 2 min apart. | As long after the resend |
| A proxy | As long after the proxy lets it go, so with no bound |

In each case the client was never given an outcome, and the history stays linearizable. `NOTAFTER`, `IFVERSION` and `READAT` put the
missing time into the request.

## Tried, and not kept

**Probing a shut window every second.** Between two probes a cut looks just like a client that rests with replies unread, so only more
probes can help. `TCP_RTO_MAX_MS` caps their spacing, but only from Linux 6.15. With [a cap of 1 s](../patches/shut-window-probes.patch) a cut of
9 s ended in a reset, as it should. But the kernel derives its own patience from that cap. It ended a connection inside `WATCH` within a cut of 20 s,
which the node spares so that no client goes on unguarded. It also reset a resting reader with a shrunk buffer after a cut of 3 s. Both survive
without the cap.

**The same, only while the window is shut**, nothing is in flight and no transaction has begun. In [this version](../patches/shut-window-probes-only-while-shut.patch) the cap also
grows with the silence. The late write was refused in 5 tries of 5, and both of those clients survived, as did a resting reader in a cut of 25 s. But it harmed
clients that had no cut at all. The kernel drops a closed socket's unsent bytes once its doubled wait has reached the cap. A reader that was resting with a reply of 1 MiB
got only 124 KiB of it if the node stopped or was killed. So it did if it closed its own half after 15 s, although the cap was lifted first: each
probe still counts as a doubling, and no option resets that count. Without the cap the whole reply arrived in each case.

**Holding writes for as long as input keeps coming.** With the limit of 1 s taken out, a client that sent a request every 50 ms got no reply in 20 s,
where 4 s are promised. Its write committed all the same, since a close counts as giving up for only 12 s. Any other limit, in time or in bytes,
only moves the hole: until its close arrives, a client that gave up sends the same bytes as one that waits. Refusing the writes at the limit
was not tried. It would fail every busy loader after each pause of 1 s.

Tests: `tests/e2e/writes`, and `AbandonedWrite` in `tests/scenarios`. Five show what is left, and are expected to fail: the ones with a
proxy, with a cut behind unread replies, with a pipeline that is slow to arrive, with a cut in a pause, and with a busy connection that soon gives up.
