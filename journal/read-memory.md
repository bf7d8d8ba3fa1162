# Memory for reads

## The problem

`--client-buffers` was meant to bound what clients make a node hold. But 2,000 clients that each asked
for a page of 3 MB took the node to 4.6 GiB, and 899 of them got `UNAVAILABLE` from a healthy store.

Only the fetch of a large value was charged beforehand. The rest of the memory went here:

- **Rows.** A page, an `MGET` or a `HISTORY` gathered all its small values, and was checked only then. So
  24 `MGET`s each built 210 MB, and 19 were refused afterwards.
- **Read-ahead.** A page's windows of up to 4 MiB for each run were never charged. That is all of `DIGEST`'s excess.
- **Slices.** `EXISTS` and `STRLEN` ask for no bytes of a value, but each empty slice kept its whole row alive.
- **The allocator**, which came to light only once the others were fixed. See below.

The errors had the same cause. All the reads ran side by side, so all of them took as long as the crowd.

## The options

Only the last was built.

- **Refuse sooner.** That bounds the memory, but a scan fails because other scans are running.
- **Reserve the worst case first.** A key may hold 64 MiB, so every `MGET` would run alone.
- **Wait in the middle of a read.** Reads that each hold a part can wait for each other for ever. They
  would also hold their Views (V3).
- **Start again.** A read is charged as it goes, before it allocates. If there is no room, it drops
  everything and waits in line for what it needed, plus three times what it held. Its time limit starts again too.

A read that waits holds nothing but its request, and requests do not count against the reads' quarter of
the buffers. So the line always moves. It is first come, first served but for slow clients (see below), and a
read too large for its line runs alone, so none starves. Reads of up to 1 MiB have a line of their own, or a document would wait behind
2,000 pages.

A finished reply moves to its connection's share. Once that is over half the buffers, it keeps its read's
room until it is sent. Without that, fast reads and slow clients would fill the buffers and get connections
closed. Keeping it always would let four slow clients hold up every large read.

A transaction that writes cannot wait for long, since it could then commit after its client had given
up. A commit's lookups wait for their usual second, and are then left to the leader.

## Slow clients

At first nobody could pass the head of a line. With 256 MiB of buffers and nine clients slowly taking a
value of 20 MiB, the head needed 40 of the line's 48 MiB, and a reply kept 15. A `GET` of 1 MiB behind it
waited 40 s and got `OVERLOADED`, where the release answered in 7 ms.

- **Close clients that trickle.** A slow link is no fault, and any least rate is one more constant.
- **Let whatever fits pass.** A stream of small reads would starve a large one.
- **Pass only a read that cannot fit beside the replies.** The passers' own replies can keep that true for ever.
- **The same, but the passers' replies count only against other passers.** This was built. The head waits for
  the replies of those that came before it, and then only for reads under way. A line can so have up to twice its
  room on its books. The excess is all replies, which the connections' shares already count.

A read that grows asks for four times what it held, which might never fit beside the replies though the read
would. So it takes what they leave, if that is more than it failed at. A passer that outgrows its room goes to
the back, or it would come to count as one that had its turn.

A read that does not fit beside the replies still gets `OVERLOADED` after 40 s. Until it is at the head, that
includes the passers' replies.

## Measured

One node, `--threads 4`, a directory store, and one run each at a load average of 60 to 130 on 32 cores.
So the times are rough. One Python process took all the replies.

| Clients and request | Peak before | Errors | Peak after | Errors | Time after |
| --- | --- | --- | --- | --- | --- |
| 2,000 `RANGE`, 3 MB | 4,743 MiB | 899 | 474 MiB | 0 | 12 s |
| 24 `MGET`, 60,000 keys and 210 MB | 5,469 | 20 | 841 | 0 | 12 s |
| 24 `HISTORY`, 210 MB | 5,670 | 21 | 613 | 0 | 11 s |
| 24 `EXISTS` of the same keys | 4,632 | 24 | 512 | 0 | 2 s |
| 24 `EXEC` of 60 `MGET`s, 210 MB | 1,221 | 24 | 815 | 0 | 17 s |
| 2,000 `DIGEST`, 17 MB | 4,206 | 1,562 | 474 | 0 | 102 s |
| 500 `SCAN COUNT 100000` | 1,471 | 0 | 590 | 0 | 15 s, from 2 |
| 200 `GET`, 16 MiB | 1,326 | 152 | 784 | 0 | 6 s |
| 50 `EXISTS`, 130,000 uncached keys | 1,295 | 46 | 722 | 0 | 6 s |
| 2,000 `COMMIT` of 200 deletes | 235 | 0 | 171 | 0 | 1 s |

During the 2,000 pages, the slowest small `GET` of another client took 8.6 s before, and 11 and 531 ms
in two runs after.

The `SCAN`s were quicker before only because a page ends after 1 s, so the crowd got short ones. On 200,000
rows, the release gave 500 clients 7.6 and 7.9 million keys in 3.4 and 3.2 s, at 680 and 600 ns of CPU for each.
Now they get all 50 million in 11 s, at 370 and 290 ns.

One read at a time takes the CPU time that it did. These are medians of the node's, with the two release builds
taking turns, and rows of 300 bytes. Charging row by row adds about 120 instructions to each row of a page.

| Request | CPU before | After | Instructions before | After |
| --- | --- | --- | --- | --- |
| `RANGE LIMIT 10000` | 6.1 ms | 6.2 ms | 19.1 million | 20.4 million |
| `SCAN COUNT 100000` | 17.0 | 16.4 | 137 | 148 |
| `MGET` of 10,000 keys | 11.3 | 10.7 | 59.8 | 59.9 |
| `GET` of 64 MiB | 64 | 56 | | |
| `varve export` of all those | 155 | 152 | | |

The first two are with both nodes on one core. Left to roam a busy machine, the new build's took 1.2 to 1.8
times as long in two runs, which neither the profiles nor the instruction counts bear out.

The machine was too busy to time a point read, so Cachegrind counted the whole process's instructions
for each cached `GET`: 11,611 before and 11,653 after, or 5,352 and 5,354 in pipelines of 16. Two runs of
the old build differed by 49.

## Wrong guesses

- **That the budget would be enough.** The `MGET`s still peaked at 2,680 MiB. With `dirty_decay_ms:0` it was
  637, in over twice the time, and with `narenas:1` it was 802. So each of jemalloc's four arenas kept what its
  threads' huge reads had freed. Those settings serve the main job, so a read that held over 160 MiB now
  purges the arenas as it ends.
- **That values were the measure of a read's time.** Three of the 50 large `EXISTS` still timed out, since
  they move no values. Each key now counts as 128 bytes of them.

## Not charged

The lookups of writes with up to eight conditions were bounded only by a connection's 4,096 writes in flight.
100 connections with 4,000 each, on a store 20 ms away, peaked at 154 MiB before and 224 after. They and the leader's
own were [charged later](bugs/lookups-not-counted.md).

## The limits on clients' memory, in full

| What | Limit | Past it |
| --- | --- | --- |
| A key | 1 to 4,096 bytes | `ERR` |
| A commit | 10,000 ops, and 64 MiB of values | `ERR` |
| A token | 1 to 64 bytes | `ERR` |
| `LIMIT` | 1 to 100,000. The default is 1,000 for `RANGE`. | `ERR` |
| The values that one read returns | 256 MiB | `ERR` |
| The uncached keys of one read | What it can fetch in its time, 64 at once: about 7,000 from a store 30 ms away | `UNAVAILABLE` |
| Pins | 1,024 of them, each for 1 s to 24 h at a time | `OVERLOADED` for the count, `ERR` for the time |
| A value, or any other argument | 64 MiB | `ERR` as soon as its length arrives. The rest of the request is thrown away. |
| A request | 131,072 arguments, and 128 MiB | The same |
| An inline command | 64 KiB | `ERR`, and the connection closes |
| A request before logging in | 10 arguments, of 4 KiB each and 8 KiB in all | The same |
| Time to log in, if there is a password | 10 s | The connection closes |
| Connections | `--max-connections`, 30,000 by default | `ERR`, and the connection closes. Over TLS, 32 clients at a time are told. |
| TLS handshakes waiting on one thread | 0.1 s of them | The newest go first, in half of the thread's time. A client that closes meanwhile costs none. |
| A TLS hello; a request to the HTTP port | One record of 16 KiB; 16 KiB | The connection closes; status 400 |
| A connection's requests in flight | 4,096 writes, 1,024 reads and one more for each write, or 16 MiB | Its next request waits |
| A connection's unread replies | 256 KiB, and then those of the reads under way: one of any size, and 6 MiB of others | Its next request waits |
| Requests waiting behind unread replies | A quarter of `--client-buffers` | The node stops reading. After 10 s with no progress, waiting and further requests get `OVERLOADED`, until the client reads. |

All of a node's connections share `--client-buffers` (1 GiB by default) for requests, queued commands
and unread replies:

| Share in use | Effect |
| --- | --- |
| Over half | A connection's requests stop overlapping, and nothing is read ahead. One that holds over 64 KiB, and makes no progress for 10 s, is closed. |
| Up to three quarters | A request of over 64 KiB that would pass this mark gets `OVERLOADED`. Past the mark, so does a `WATCH` or a queued command that would take its transaction over 64 KiB. The connection stays open. |
| Over all of it | The connections that hold the most, to within a factor of two, are closed. |

Reads under way share the last quarter. A read is charged before it allocates, at once or twice its reply.
If there is no room it waits, in order of arrival, and its turn and its 4 s begin when the wait ends. While
over half of the buffers are in use, a reply keeps its read's room until the client has taken it. A
read that cannot fit beside such replies lets later ones that do fit go first. It does not then wait for
their replies, so they never starve it. Only a connection's first read waits. Those behind it use up to 10 MiB of
room that nobody is waiting for, and otherwise start later.

| A read that needs | Waits for |
| --- | --- |
| Up to 64 KiB | Nothing |
| Up to 1 MiB | Reads of that size, which share a sixteenth of the buffers |
| More | The other large reads, which share three sixteenths. One that needs more than that runs alone, and gets `OVERLOADED` if its reply would pass the three quarters above. |

A read gets `OVERLOADED` if it has no room 40 s after it began to wait, or after 3 s if it is part of a write.
A page that has waited 2 s has at most 256 rows, so that the line soon ends. `CLIENT LIST` counts as a read of about 512 bytes for each connection.

The lookups of conditional writes are charged like a connection's reads, and its next request waits while one has no room. A leader has 64 MiB
more for those that are left to it, and refuses further ones with `OVERLOADED`. Beside its budgets, a node holds the
checkpoint's lists (about 12 MB for 3 TB), and up to 32 MiB of answers for each peer that reads from its disk.
