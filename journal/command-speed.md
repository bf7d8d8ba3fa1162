# The speed of each command and tool

```sh
bench/commands/run --size 0.5 --redis valkey-server --postgres /usr/lib/postgresql/15/bin
```

It starts three nodes over a directory, each with one serving thread and no disk cache, and sends a
follower one request at a time. It prints about 200 cases: each command, subcommand and main call of the
Python client, with rows in ingest and in a checkpoint. Rows have random keys and 40 to 240 bytes, and
are new for each seed. A wrong answer stops it. `bench` and `demo` are [timed elsewhere](../docs/performance.md).

The yardsticks are one Valkey 9.1 that syncs each write, one PostgreSQL 15 with a primary key, the bare
disk, and Varve's own simpler form of the same work. Neither peer replicates. Plain reads are at `RECENT`.
All the while, two bystanders on the follower's thread send `PING` and `GETAT LATEST`, and *Stall* is the
longest that the `PING` waited.

The figures are milliseconds: the median of three runs, and the worst in brackets. A † marks two runs.
They are from a 32-core EPYC with other work on it, at a load average of 20 to 40, so **trust only ratios
of about 2 and over**. Rows are in a checkpoint. The writes ran on 12 cores, at commit 8dd785c. The other
groups ran three at a time on 3 to 6 cores each, at dfab027. Both commits predate the
windows on writes, and a starting node's wait to catch up.

## Reads

| Case | Varve | Yardstick | | Stall |
| --- | --- | --- | --- | --- |
| `GET` | 0.09 (0.12) | Valkey | 0.05 | 0.3 |
| `MGET` of 50,000 | 105 (124) | Valkey | 79 | 35 |
| The same, absent | 31 (53) | Valkey | 21 | 5 |
| 5,000 pipelined `GET`s | 11 (14) | Valkey | 6.5 | 0.8 |
| `MULTI` of 5,000 `GET`s | 33 (38) | Valkey | 13 | 4 |
| `GET` of 16 MiB; the first ones after writing it | 18 (107); 73 (120) | Valkey | 18; 26 | 11 |
| `SCAN` of 250,000 with a glob † | 104 (117) | Valkey | 183 | 4 |
| `RANGE REV` of 250,000 † | 232 (251) | Forwards | 166 | 4 |
| `DIGEST` of 250,000 † | 106 (109) | `RANGE` | 166 | 2 |
| `RANGE` over 500,000 [deletes](../docs/commands.md), in one later run | 0.55 | Before the deletes | 113 | 0.1 |
| The first page behind 300,000 deletes, in one later run | 1.2 | Behind none | 0.9 | |
| `GETAT` among 250,000 versions | 0.05 (0.13) | One version | 0.03 | 0.6 |
| `HISTORY` of 50,000 | 27 (42) | Valkey's `LRANGE` | 24 | 10 |
| 1,400 uncached `GET`s on one connection, store 20 ms away | 125 (126) | On 192 connections | 247 | |
| The same, mixed with `MGET`, `GETAT` and `RANGE` | 166 (169) | On 192 connections | 265 | |
| The same in a `MULTI` | 43 (43) | `MGET` | 54 | |
| Python's scan of 250,000 | 533 (653) | redis-py | 252 | 4 |

## Scans from far away

`--groups distant_rows distant_values` scans from a new node with empty caches and one serving thread. *Far* is 30 ms:
`--store-delay` for the store, and a proxy with no limit on bandwidth for the node. These are milliseconds, from one run
on 12 cores of the same busy machine. The node [reads ahead](scan-read-ahead.md).

| Case | Neither far | Store far | Node far | Both far |
| --- | --- | --- | --- | --- |
| `export` of a million rows of about 590 bytes | 1,310 | 1,950 | 5,240 | |
| Python's scan of them | 1,400 | 2,040 | | 7,550 |
| `RANGE` over them, 1,000 at a time | 1,750 | 2,240 | | |
| `export` of 10,000 values of 75 KB | 1,150 | 1,250 | | |
| `DIGEST` of them | 610 | 1,260 | | |
| `backup` of them | 1,230 | 1,250 | | |
| The next, with half changed | 830 | 1,600 | | |

Each request needs the last reply's key, so a client gets at most one page of 4 MiB in each round trip to its node.
Run `export` and `backup` near the cluster.

## Writes

| Case | Varve | Valkey | Stall |
| --- | --- | --- | --- |
| `PUT`; other writes of one small value are much the same | 1.5 (2.0) | 0.4 | 0.3 |
| `SETNX` that is refused | 1.6 (1.9) | 0.13 | 0.3 |
| `SET` of 16 MiB | 35 (35) | 135 | 8 |
| 5,000 pipelined `SET`s | 20 (21) | 20 | 8 |
| `MSET` of 5,000 | 29 (29) | 11 | 3 |
| `COMMIT` of 5,000 `UPDATE`s | 46 (49) | 11 | 5 |
| `DEL` of 5,000 | 42 (43) | 6.0 | 11 |
| `MULTI` of 5,000 `INCR`s | 61 (78) | 12 | 6 |
| 50 pairs of `SET` and a `GET` at `RECENT`, pipelined | 87 (91) | 1.0 | 0.7 |
| 50 of `SET ... GET`, pipelined | 67 (81) | 1.0 | 0.4 |

A write waits for an object in the store. Commits of thousands of keys
held up the bystander's `LATEST` reads for 10 to 45 ms, and an import for up to 230 ms.

**The last two cases take 50 commits, one after another.**

- Transactions that [only set and delete](../docs/redis.md) take as long as pipelined `COMMIT`s.
- For any other `EXEC`, and `GETDEL`, `DELIFEQ`, `SET ... GET` and `SET ... IFEQ`, use more connections, or `COMMIT`
  with `CHECK`.
- For reads between writes, leave `READONLY` off. At `LATEST`, the 50 pairs took 4.3 (6.9) ms in nine
  tries from redis-py, on an empty cluster.

## Tools

| Tool | 100 rows † | 500,000 rows | 2,500 of 75 KB |
| --- | --- | --- | --- |
| *Writing and syncing as many bytes* | | 222 (247) | 234 (579) |
| *PostgreSQL's `COPY FROM`; `COPY TO`* | | 4,130; 519 | |
| `import` | 48 (58) | 1,940 (2,540) | 1,040 (1,130) |
| `export` | 52 (60) | 479 (996) | 565 (656) |
| `backup` | 65 (83) | 767 (1,310) | 554 (1,280) |
| The next, with 1% changed | 65 (73) | 309 (312) | 71 (85) |
| `restore` | 70 (96) | 530 (1,220) | 715 (786) |
| `verify` | 39 (51) | 148 (164) | 329 (706) |
| `serve`, until it answers, in a running cluster | 55 (67) | 216 (241) | 39 (53) |

Starting the program takes 34 ms of each, and `status` no more. `up` takes 0.2 s, or 1.2 s on a store that
has had a leader, whose lease it waits out.
