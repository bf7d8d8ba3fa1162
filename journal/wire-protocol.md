# The wire protocol

How a connection's bytes become session calls, and how Redis's transactions run on a cluster whose
leader judges only conditions. All figures come from one 32-core machine that other builds and tests
kept at a load average of 50 to 80, so only the counts and the large ratios mean much.

## A connection

The parser, the interpreter and the socket are three classes, and only the last does I/O. The parser
takes bytes in any split and copies each argument once: small ones into a buffer that the next request
reuses, large ones into their own, which becomes the value without another copy. It never keeps a
pointer into the loop's receive buffer, so an idle connection needs no buffer of its own.

| Measured on one serving thread | Result |
| --- | --- |
| System calls for 2,000 unpipelined `GET`s (`strace -c`) | 2,003 `recvfrom`, 2,001 `sendto`, 2,024 `epoll_wait` |
| The same for 2,000 pipelines of 16 | The same counts |
| CPU for a request in a pipeline of 64 | `PING` 0.4 to 0.8 µs; `GET` of 200 bytes 2.3 to 2.6 µs |
| 17,000 idle connections | 1.5 KB of resident memory each, and 2 ms of CPU a second in all |
| `PING` beside 64 MiB `SET`s, and beside 64 MiB `GET`s | p99 0.3 and 0.4 ms, against 0.1 ms alone; worst 19 and 31 ms, against 4 ms |

The profile of pipelined `GET`s was flat: no symbol reached 5%. The largest were allocation, reading
the clock, and the coroutines and promise of the session's read.

## A client that does not read

Stopping reading from a client whose replies are backed up is the usual answer, but redis-py sends a
whole pipeline before it reads anything, so both ends would wait for ever. Redis buffers the replies
without limit. Varve stops running requests and buffers those instead, up to 64 MiB, since a read's
request is usually far smaller than its reply. This was reasoned, not compared. A test sends 200,000
reads before it reads one.

A large value's memory is claimed from its header. If it were claimed as it arrived, many senders could
each hold part of a value with none able to finish. A request with no room is skipped and answered
`OVERLOADED`, so the connection stays in step. The budget does not see values that a read is still
fetching, or the replies of a transaction that awaits its verdict.

## Transactions

`EXEC` runs its commands on the receiving node, against one timestamp and an overlay of its own
writes, and then commits the writes with checks. The handlers are those used outside `MULTI`.

- A key that was only **read** is checked by version. The transaction takes effect at its commit, so a
  key that was absent, came and went again does no harm.
- A **watched** key is checked by `READAT`, which does notice that. The commit's own `READAT` would not
  do: it covers every key named, and keys can be watched at different times. So an op has its own.

### Retrying was not enough

The first version retried on conflict, with a jittered pause of 1 to 50 ms. The guess was that 3 s of
attempts would see everyone through. They did not. A loser pauses for longer than a newcomer does, and
a follower's attempt spans more round trips than the leader's. The load was `MULTI`, `INCR` of one key,
`SET` of a private key, `EXEC`, in a closed loop for 8 s, with half the clients on the leader and half
on a follower:

| Clients | Retrying: committed, failed, slowest | Writing first: committed, failed, slowest |
| --- | --- | --- |
| 8 | 1,376, 0, 2.16 s | 3,582, 0, 0.05 s |
| 32 | 2,454, 1, 3.04 s | 10,669, 0, 0.07 s |
| 128 | 2,608, 26, 3.06 s | 19,074, 0, 0.28 s |

That load is what redis-py's `pipeline().incr(...)` sends, and Redis never fails it.

In most transactions the *writes* do not depend on the reads. Only the *replies* do. After one conflict
such a transaction is now committed with no read checks, and with its increments left to the leader. It
gets a timestamp T, and its commands are run again at T - 1 to make the replies. History makes that
exact. If that second run fails, the reply is `UNKNOWN`, and says that it committed. Returning every
increment's result in the verdict was the other way. It would have changed the log's format, and would
not have helped a `GET` of a hot key. Transactions with a real condition still retry.

## Pauses

After a long pause, the bytes in a socket may be from a client that has since given up and written
elsewhere (W6). Refusing every write for a while afterwards would need a guess at how long. Each
connection instead notes how many bytes it had received when its socket was first seen empty, and
refuses writes that start before that offset. So an idle connection loses nothing. The listener's
backlog is treated in the same way.

## What comparing with Redis found

Random sequences against Redis 7.0.15 found one bug: `CLIENT SETNAME` inside a transaction took effect
although a watch aborted it, since commands run before the verdict is known. `CLIENT` is now refused
there. One run against Valkey 9.1, with `IFEQ` and `DELIFEQ` added, matched on 24 seeds, once `MULTI`
and `WATCH` inside `MULTI` were left out: Valkey words that error differently.

Redis drops a connection at `POST` or `Host:`. That is too late here, since `PUT /page HTTP/1.1` is a
valid write and comes first. So the request line itself is recognised.
