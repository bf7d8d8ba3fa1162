# Measuring the peers fairly

## The problem

A comparison is easy to win by accident: a slow client library, a default that no operator would keep,
or a wrong answer that nobody looked at. The figures are in `docs/comparison.md`. This is how the
harness came to be as it is. Every number here was taken while the machine was very busy (load average
60 to 140 on 32 cores), in runs of one or two seconds, so only large ratios mean anything.

## One generator, with no client libraries

The plan was libpq, libmongoc and gRPC. Each brings its own threads, buffers and system calls, so each
system would have met a different client. Instead a driver only turns requests into bytes and bytes
into answers (with libbson, nghttp2 and protozero for the encodings), and one epoll loop and one checker
serve them all. The libraries were not timed.

A key has one write in flight at a time. That gives each key's writes one order, so the checker needs
only two counts for each key, and every `IFVERSION` must hold. It also spares the peers row locks and
retries. The price is that the comparison says nothing about conflicts; the main job does.

## What was unfair at first

| Peer | First setting | What showed it | Change |
| --- | --- | --- | --- |
| Kvrocks | 4 workers for 4 cores | 0.4k to 2k durable writes a second. A worker blocks in the sync, so a group commit held at most 4 writes. | Workers on the leader: 16 gave 3.5k, 32 gave 3.8k to 5.4k, 64 gave 4.7k to 7.6k, and 128 gave 8.7k. 64 was kept, since 128 was worse with reads alongside (85k against 117k). |
| Kvrocks | 16 `SET`s and a `WAIT` | 2.7k pipelined writes a second: each `SET` synced alone. | One `MSET`: 13k with 4 workers, and 33k with 64. |
| etcd | Read straight after the load | 1.8k reads a second. The likely cause is that 3.4 copies its whole write buffer for each read, and the load had enlarged it. | A restart after the load: 24k (on 300,000 rows, not 1 million). |
| All | A stored table of best connection counts | The best count moved with the machine's load. | The first round searches. |

## Wrong guesses

With many workers, Kvrocks sometimes never answered a `WAIT`. A time limit on the `WAIT` brought
replies that no longer matched their requests. The guess that it only needed more writes to flush the
last acknowledgement was wrong: a steady trickle of `PUBLISH` changed nothing. Nor did sending the
`WAIT` after the write's reply. Its source registers the waiter before it blocks the connection, so a
reply in between may never be flushed. The generator now counts such connections, which were up to 18
of 256, and stops the clock at the end of a run instead of at the last answer.

Larger pages were expected to make Varve's scan faster. Pages of 1,000 rows gave 590k and 737k rows a
second, and pages of 10,000 gave 429k and 503k, probably because 6 MB does not stay in a core's cache.

A high priority was expected to make a busy machine usable. It did not: the server that only replies
ranged from 108k to 341k a second, and Valkey, whose I/O threads spin, from 32k to 148k. The published
figures are from the same machine at a load average of 24 to 82, and should be taken again on an idle one.
