# Late writes: a deadline in the request, and no more guesses

## The problem

A write can reach a node long after its client gave up on it. Release 0.2.0 met that with guesses from pauses, probes and the moment of a close, spread over 12 fields of the
server's `Connection`. Each review found a write that they missed, and each new guess refused some good ones. The last review showed both at once. A proxy made
[our own client apply a write twice](bugs/own-client-late-copy.md), and a healthy node [refused 10 of 10 transactions](bugs/good-writes-taken-for-abandoned.md).

## What no server can fix

### A stock client's abandoned write lands late

Take two runs. In the first, a client sends `SET` at time t, it arrives at once, and the client waits for the reply. In the second, the client sent it a minute earlier, gave up,
and wrote a newer value by another connection. A proxy, which has answered every probe, delivers the `SET` at t. Whatever the client did on giving up lies behind it, and is held longer.
The newer value is written in both runs, in the first by someone else.

The server must commit in the first run without hearing more, since the client only waits. Until that commit it has received the same bytes at the same times in both runs, because RESP carries no
time of sending. So it commits in both. Valkey does too. Only something in the request can tell the runs apart.

The tests that show this stay, and are expected to fail: `test_a_write_that_a_proxy_held_does_not_land_on_a_newer_one`, and four with cuts and closes.

### A client loses its WATCH on reconnecting

In one run, a library's connection breaks after `WATCH`. It reconnects, and sends `MULTI`, the writes and `EXEC`. In another, the first process dies after its `WATCH`, and a new one sends a plain transaction
that never wanted a watch. [The 314 bytes from ioredis are the same](bugs/ioredis-loses-watch.md), and may reach any node at any time. The server must commit the second, so it commits the first. Valkey does too.

The runs differ only in what the program meant, so the program must say that, in something that the library sends again.

| Where | Verdict |
| --- | --- |
| A new command | It is lost with the connection, like the watch |
| A setting of the cluster | It breaks every other program's plain transactions, such as redis-py's `pipeline()` |
| A database number, or a user | Both are sent again, but Varve has one of each, and Redis would refuse the same program or give it other data |
| **The connection's name** | Chosen. It is one option of the library, and Redis ignores it. |

A name that ends in `require-watch` makes an `EXEC` with no watch give nil. That is what a changed key gives, so the program's own retry runs, where an error would need new code. Through a restart of the node, ioredis 6.2
and the newest redis-py both lose the update under another name, and both abort under this one. Nil [proved wrong](bugs/require-watch-applies-twice.md), and is now `UNKNOWN`. A program that sends two `WATCH` commands can still lose the first.

## NOTAFTER

The leader compares the deadline with the timestamp that it is about to give the commit. No clock needs to be right for that. A token is checked first, so a copy of a write that has committed still gets its timestamp.

### Keeping a token past its deadline

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse a deadline that lies beyond a token's 210 s | No stored change, but a batch job's ten minutes would be an error |
| Hold the token horizon back | One deadline a day ahead would keep every token for a day: 2 billion at 25,000 writes a second |
| **Put the deadline in the token's row** | A merge keeps the row until the horizon passes its deadline. A table notes its latest one, so expired tables are still dropped unread. |

A far deadline keeps its table's other tokens only until that table is next merged. The deadline is not in the write's fingerprint, so that a resend can have a later one.

### The clients' deadlines

| Question | Choice | Rejected |
| --- | --- | --- |
| Whose clock? | A node's `varve_applied_ts`, at most 10 s old, plus 95% of the monotonic time since. The cluster has reached that for certain. An error can only make a deadline early, which costs a `LATE` and a resend. | The wall clock may be wrong. `NOW` needs a leader, so a write in a failover would wait twice. |
| One deadline, or one for each copy? | Each copy's passes when the client stops waiting for it. | One for the call is 36 s away. A call that failed early would have to wait that out, or return with a live copy. |
| What stops a second commit? | Once a copy is in doubt, later deadlines never fall, and stay within 200 s of its own. Whichever copy commits, its token outlives them all. | The C++ client reset its connection at a set time, which a proxy ignores. That is deleted. |
| What stops a late commit? | An unknown outcome is reported only after the last deadline. | Returning at once lets the caller's next write be overtaken. |
| A narrow link? | Python picks the deadline as the last 128 KiB leave. The C++ client pipelines, so it adds twice the time of its last write. | A fixed allowance fails every write that takes longer to send. |

The first draft took the time from any node. One that had been cut off for ten minutes would then fix a first deadline so early that the limit of 200 s made every later copy late. A node that lags by over a minute now gets a
copy with `NOTAFTER 0`, which cannot commit and so casts no doubt, and which still brings back the node's own error.

"Never twice" rests only on timestamps, within one call. "Never after the call has ended" also needs the cluster's clock to keep running, which fails if the leader's machine is frozen with all its clocks.
It failed in a stall of the store too. [A later decision](when-a-write-lands.md) deals with both.

A `put` costs the Python client 241 to 271 µs of CPU, against 231 to 238 before (three alternating runs of 3,000, on a busy machine). An import of 12 MiB over 2 Mbit/s took 56 to 60 s in three runs, and 62 s in one run before.

The benchmark's traffic has no tokens and never resends. Its deadline is 50 s after the newest timestamp that the driver has seen, which is also how long a rerun waits for a killed run's writes.

## The guesses for stock clients

They now live in `LateWriteGuard`, which has no I/O and reads no clock. Unit tests give it exact times, where end-to-end tests used to try until a busy machine hit a window of 0.1 s. The simulator's connections use it for pauses and
backlogs, in place of a copy of those rules. They have no kernel, so only the unit tests and real sockets drive its cuts and closes.

Two guesses were narrowed, and none was added.

**A close after 0.1 s of quiet.** Dropping the rule would let a client with a timeout of 0.25 s have its write committed by the next leader. Refusing at the first reply that takes 0.5 s would leave too little room for a transaction on a
store 150 ms away. So the close only marks the connection, and a pause, a new link to a leader or a stall of 2 s then ends its writes. The first version counted a
node's first link too, and refused all ten transactions again on a node that had just started.

**The doubt after a pause.** The first idea was to end it when the client's machine answers a probe. That is wrong: a cut can heal, and the probe be answered, seconds before the kernel's next resend. But the answer does bound the cut, and a resend follows within
the cut's length plus its first wait. So that is how long the doubt lasts. Input that was not there at the thaw ends it sooner, since TCP delivers in order. That also closed [a known hole](bugs/pause-hides-a-longer-cut.md).

These refusals stay, though the client may only have closed its half. In each, a fault test's abandoned write sends the same bytes at the same times.

| A close that comes | The test that needs the refusal |
| --- | --- |
| After 0.5 s without a reply, even on a healthy store that is as slow | `test_a_busy_connection_that_closes_after_a_long_wait_has_given_up` |
| After 0.1 s of quiet, with a `DIGEST` in the pipeline | `test_no_write_starts_after_its_client_has_given_up_with_a_goodbye` |
| With the first input after a pause, while a resend could still come | `test_a_close_after_a_cut_that_a_pause_hid_is_giving_up` |

## Every sign that a client has given up

A plain Redis write does not say when it was sent. So a node looks for signs that a client has given up. On any of these, the
connection's writes that have not yet left for the leader get `LAGGING`:

| Sign | Detail |
| --- | --- |
| The node was paused or frozen for over 5 s, or the connection waited that long to be accepted | This covers the writes that were waiting, and the `EXEC` of a `MULTI` that was. If 16 KiB were waiting, it also covers what follows until input has stopped for 0.25 s, up to 8 MiB. |
| Requests have waited in the node for 40 s | Plain Redis writes are refused only if no request has started in that time. |
| The client's machine has answered no packet for 6 s | The client gets the replies that it was owed, and then the connection closes. After `WATCH` or `MULTI`, the close waits up to 60 s for the `EXEC`, which is refused. A node that is paused for 9 s of the cut resets the connection. |
| The client reset the connection | Its writes are dropped. |
| The client closed the connection or its own half, or said TLS's goodbye, at one of the moments below | A `DIGEST` stops too. |

| A close counts as giving up if it comes | Detail |
| --- | --- |
| After the client has waited 0.5 s for a reply | This holds on a healthy store that is as slow, too, which looks the same as a leader that has just stopped. |
| After 0.1 s with no traffic, and the node has just been paused or later meets a fault | Such faults are a pause of 1 s, a new leader or link to it, and a reply that takes 2 s. A `DIGEST` counts as one. |
| During a pause of over 1 s, or within 1 s after it | New input cuts that second to 0.25 s. |
| Behind the first input after a cut of 1.5 s that the node saw, within 12 s | `varve_client_cuts` counts these cuts. |
| Behind the first input after a pause of 2.5 s, which may have hidden a cut | If the client's machine answers, this ends after the pause's length plus 1 to 5 s, and 12 s at most. |
| Behind 16 KiB of input that waited through a pause of over 0.5 s | |

In the last three cases, writes wait until input has stopped for 0.25 s, or has gone on for 1 s, to see whether a close follows. If it is
still coming then, any close within 12 s counts. In all other cases, a client that closes its half and waits is served.
After a close that follows 0.1 s with no traffic, writes that are uploading or looking up a key get `LAGGING`, and those that are queued for a busy leader get `OVERLOADED`. Later ones wait until the client's machine
has acknowledged the earlier replies.

These signs miss a write that:

- had already left for the leader, which judges it within 2.9 s of its turn, and 0.5 s more for each MiB of values;
- was held up in a proxy;
- was held up by a cut of under 2.5 s, or under 6 s if its client does not close. A pause of the node makes these 5 s and 9 s,
  and replies that the client has left unread can make them minutes;
- is in a pipeline that takes over 1 s, or 8 MiB, to arrive after a cut or a pause;
- came from a client that closed within 0.1 s, or within 0.5 s on a busy connection or behind a proxy.

Without a deadline, a token's 210 s cover these stages of a copy's way, but no proxy:

| Stage | At most |
| --- | --- |
| The client sends copies, counting from the first | 60 s |
| The last copy reaches the node's machine, or the client resets its connection | 45 s |
| The connection waits at the port | 13.5 s |
| The copy waits for its turn, with pauses of the node that are too short to refuse it | 52 s |
| Its upload, a change of leader and the leader's queue | 40 s |
