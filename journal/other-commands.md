# The other commands and tools

Only the main job's requests had been timed. `bench/commands/run` now times the rest beside yardsticks.
[The table of figures](command-speed.md) has the method and the results.

"Before" is 7107831 and "after" is dfab027, which has other speed work too. They ran alternately, three
times each, at `--size 0.5`. Figures are medians in milliseconds, with the worst in brackets. One round had
cores of its own, and two shared theirs with builds, so only large differences mean anything.

## The gaps, worst first

| Case | Yardstick | Before | After | Cause |
| --- | --- | --- | --- | --- |
| 50 pipelined pairs of `SET` and `GET` | Valkey, 0.8 | 136 (352) | 4.1 (4.3) | A commit for each pair |
| `MULTI` of 100 uncached `GET`s, store 10 ms away | `MGET`, 54 | 1,100 (1,100) | 43 (43) | A trip for each row |
| The same, pipelined | `MGET`, 54 | 1,200 (1,230) | 131 (139) | The same |
| The same, of 75 KB values | `MGET`, 63 | 1,040 (1,060) | 99 (105) | The same |
| A bystander's wait during `MGET` of 50,000 | | 172 (174) | 35 (36) | It never yielded |
| During `HISTORY` of 50,000, in ingest | | 98 (105) | 15 (21) | The same |
| During `DEL` of 5,000, in a checkpoint | | 36 (104) | 12 (13) | The same |
| `backup` of 500,000 rows | The disk, 222 | 1,380 (2,110) | 767 (1,310) | Sorting sorted rows |
| The next, with 30% changed | | 1,120 (1,140) | 467 (808) | The same, and small fetches |
| `restore` | The disk, 222 | 913 (930) | 530 (1,220) | The same |
| `export` | `COPY TO`, 519 | 503 (828) | 479 (996) | Parsing and writing took turns |

I expected gaps in reverse scans, long chains, runs of deletes and absent keys. There were none worth
fixing: reverse scans cost 1 to 1.5 times forward ones, and deletes less than live rows. The two worst
kinds were missing from my first list of cases. I found them by reading the code, and then added them.

Some medians were worse after: `verify` and `restore` of large values (122 to 329, and 383 to 715), commits of
5,000 keys in a checkpoint (by 30 to 50%), and a reverse scan there (156 to 232). In the round with cores of
its own the first two were level, and the others were not. I did not find out why.

## Reads between writes

W5 puts a read after its connection's earlier writes and before its later ones. The interpreter did that by
waiting on both sides. Three other ways were considered, and the last was built.

- Read early when no write in flight has the key. That breaks W5: two clients that each write one key and
  read the other's could both miss.
- Read just before the next write's timestamp. A refused write has none, and an `UNKNOWN` one gives no bound.
- Send an empty commit in the place of each run of reads, and read at its timestamp. The order of writes
  already puts it in the right place.

The empty commit is sent only when a write follows. The price is that such reads get `LAGGING` if it
fails. The first version did this for `RECENT` too, and so broke the promise that a follower cut off from
the leader still serves it. Now only `LATEST` reads, which need a leader anyway, are placed. The reads are made
only as the client takes replies, so unread ones stay bounded. The benchmark reads at `RECENT`, so its 50
pairs are back to a commit each: the 4.1 ms above was the first version's.

## Uncached rows

A pipeline's group of 16 reads, and each 256 steps of a transaction, now fetch their rows together. A
failure or a second's delay sends the group back to its first read alone, so each error stays with its key.
With a store 50 ms away, a transaction of 120 `GET`s used to run out of time.

## Backup and restore

Both put rows into a generation, flushed every 128 MiB and compacted the flushes, all on one thread. The rows
arrive in key order, so they now stream into one run, on a second thread. The gain grows with the size, since
compaction is gone. Single runs on 2 million rows, on a busier machine:

| | Before | After |
| --- | --- | --- |
| `backup` | 6.4 s, 254 MB | 2.3 s, 134 MB |
| The next, with no change | 2.6 s | 1.1 s |
| `restore` | 8.4 s, 323 MB | 1.0 s, 241 MB |

`export` alone, against one running cluster of 2 million rows, went from 2.80, 2.34 and 2.56 s to 2.47, 2.14
and 2.14 s. The benchmark's runs do not resolve a gain that small, nor any for large values.

## What remains

| Gap | Why it stays |
| --- | --- |
| Pipelined transactions, `SET ... GET`, `GETDEL` and `IFEQ`: 250 times Valkey | A lost race retries the command, so later writes cannot pass it. Writing first and reading the old value afterwards would let `GETDEL` delete a value and then fail to return it. Joining neighbours into one transaction would make them fail together. Neither was built. |
| A refused `SETNX`: 100 times | W2 logs refusals. |
| One write: 7 times | It creates an object, where Valkey appends. It also rose from 2 to 3 ms to a flat 4.1 ms, the length of a lull. The bystander polls often enough to start them, but I did not run without it. |
| `DEL` or `MULTI` of thousands of keys: 4 to 8 times | Each key is looked up. A third of a transaction's time on the serving thread is in its ordered maps. |
| `LATEST` waits up to 230 ms during an import | The protocol threads were 70% of the nodes' CPU, and the importer was not the limit. |
| The first reads of a huge value: 3 times | 64% of the CPU was the kernel zeroing new pages. |
| A `STEPDOWN` straight after another got `ERR` in 1 of 319 tries before, and 3 of 353 after | No follower has reached the new leader yet. It ended one run of the benchmark early, which now writes through each node first. |
| Pipelined `MGET`, `EXISTS` and the like still wait between writes | Only point reads are gathered. |
