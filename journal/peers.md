# Measuring the peers fairly

## The problem

A comparison is easy to win by accident: a slow client library, a default that no operator would keep,
or a wrong answer that nobody looked at. [The method and the current figures](peers-on-defaults.md) have their own entry. This is how the
harness came to be as it is. Every number up to the first published figures was taken while the machine was very
busy (load average 60 to 140 on 32 cores), in runs of one or two seconds, so only large ratios mean
anything.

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
ranged from 108k to 341k a second, and Valkey, whose I/O threads spin, from 32k to 148k.

## The first published figures

They were taken at commit 749aa25 with the same options, at a load average of 24 to 82. Varve met 2 of
the 14 targets.

| A second: median (worst) of 3 | varve | valkey | kvrocks | postgresql | mongodb | etcd | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads with 7% writes | 102k (92.4k) | 74.9k (43.5k) | 123k (116k) | 101k (74.3k) | 36.4k (34.9k) | 39.1k (34.2k) |  |
| The same, LATEST | 77.9k (43.6k) |  |  |  |  |  |  |
| Point reads, RECENT | 216k (204k) | 189k (185k) | 209k (145k) | 110k (104k) | 50.2k (48.7k) | 35.5k (24.6k) | 540k (133k) |
| Point reads at a timestamp | 196k (179k) |  |  |  | 54k (48.7k) | 36k (31.6k) |  |
| Point reads, LATEST | 77.7k (71.1k) |  |  |  |  |  |  |
| Pipelined reads | 863k (660k) | 948k (835k) | 661k (511k) | 333k (258k) | 256k (242k) | 201k (185k) | 6.01M (1.45M) |
| One scan | 716k (684k) | 202k (187k) | 139k (131k) | 404k (359k) | 301k (279k) | 157k (156k) |  |
| One scan, keys only | 1.71M (1.59M) | 1.32M (1.18M) | 671k (647k) | 1.24M (1.19M) | 1.02M (998k) | 537k (427k) |  |
| Durable writes | 31.2k (21.5k) | 19.4k (16.5k) | 8.69k (6.48k) | 7.61k (7.53k) | 5.84k (5.55k) | 12.4k (11.1k) |  |
| Pipelined writes | 104k (84.4k) | 97.5k (77.6k) | 79k (71.2k) | 43.1k (41.2k) | 21.3k (15.6k) | 30.4k (23k) |  |

An otherwise idle machine changed the ratios as well as the rates. With 7% writes, Varve went from behind
Kvrocks to 1.9 times it, and `LATEST` went from 36% of `RECENT` to 78%. Valkey's pipelined writes drew
level with Varve's. The commit differed too (f8294d3), so the load may not be the whole cause.

## The second published figures

They were taken at f8294d3 on an otherwise idle machine, with 300,000 rows and runs of 1.2 s. Varve met 3 of
the 14 targets. [read-path.md](read-path.md) and [write-path.md](write-path.md) tell what changed after that.
The harness and the peers' settings did not.

| A second: median (worst) of 3 | varve | valkey | kvrocks | postgresql | mongodb | etcd | ceiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads with 7% writes | 411k (410k) | 264k (262k) | 216k (197k) | 115k (107k) | 33.6k (32.8k) | 51.3k (43.3k) |  |
| The same, LATEST | 309k (254k) |  |  |  |  |  |  |
| Point reads, RECENT | 457k (456k) | 346k (340k) | 257k (226k) | 121k (120k) | 42.6k (41.2k) | 56.8k (48.3k) | 642k (621k) |
| Point reads at a timestamp | 467k (450k) |  |  |  | 44.7k (44k) | 58.7k (52.7k) |  |
| Point reads, LATEST | 355k (334k) |  |  |  |  |  |  |
| Pipelined reads | 2.54M (2.20M) | 1.75M (1.56M) | 965k (800k) | 502k (392k) | 356k (343k) | 378k (374k) | 7.03M (6.53M) |
| One scan | 1.40M (1.30M) | 503k (407k) | 249k (179k) | 668k (601k) | 443k (408k) | 310k (135k) |  |
| One scan, keys only | 2.68M (2.11M) | 2.48M (2.33M) | 1.06M (933k) | 2.09M (1.94M) | 1.49M (1.23M) | 773k (683k) |  |
| Durable writes | 72.7k (47.3k) | 37.4k (37.3k) | 21.7k (20.5k) | 15.9k (15.5k) | 8.88k (8.67k) | 22.2k (20.1k) |  |
| Pipelined writes | 200k (174k) | 204k (190k) | 118k (72k) | 71.6k (68.7k) | 25.9k (23.5k) | 33.7k (21.4k) |  |

## The rounds behind [the third published figures](comparison-before-0.2.0.md)

At ebd2d63, with 1 million rows and runs of 2 s. Thousands a second, in the order run.

| | Varve | The rival that sets the target |
| --- | --- | --- |
| Reads with 7% writes | 446, 521, 425 | Valkey: 235, 280, 271 |
| `RECENT` | 502, 555, 551 | Kvrocks: 235, 290, 260. Ceiling: 703, 634, 656 |
| At a timestamp | 482, 539, 505 | The same |
| `LATEST` | 478, 502, 523 | |
| Pipelined reads | 2,862, 4,102, 3,643 | Valkey: 1,516, 1,660, 1,735 |
| One scan | 1,726, 1,772, 1,745 | PostgreSQL: 589, 691, 607 |
| Keys only | 4,349, 5,636, 5,860 | |
| Durable writes | 79, 91, 100 | Valkey: 32, 39, 38 |
| Pipelined writes | 298, 306, 317 | |

Most systems were fastest in the second round and slowest in the first, so much of the spread is the
machine's. The search picks a connection count from runs of 0.5 s, and 512 and 1,024 are within its noise.
