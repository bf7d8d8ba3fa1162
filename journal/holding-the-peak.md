# Holding the peak on one machine

The read path was rebuilt in five parts: [the pipeline](read-pipeline.md), [lookups](one-probe-lookups.md),
[threads and page faults](threads-and-page-faults.md), [reading ahead](scan-read-ahead.md) and [skipping deletes](skipping-deletes.md).
This page has what they gave together, against [the floor](floor.md). **The peak is still not held with 40 million rows.**
[Those runs](#five-minutes-on-40-million-rows) are below. All figures are from idle 32-core virtual machines, in three alternating pairs, unless they say
otherwise. Each table is from another machine. No answer was wrong.

## Step by step

16 nodes at the peak for 40 s, with 5 million rows and 128 MiB of cache each, which miss about as often as the full job.

| Commit | Adds | A follower's µs a request | The floor's | Read p99, ms | Worst second |
| --- | --- | --- | --- | --- | --- |
| d0c1024 | Only the floor | 37.3, 36.4, 36.1 | 14.8, 13.9, 14.3 | 5.1, 4.5, 4.2 | 8.6, 7.5, 6.5 |
| 88de525 | The pipeline, the page pool, one cursor for a scan | 36.7, 35.2, 35.4 | 14.1, 13.2, 13.3 | 4.4, 3.9, 3.8 | 9.9, 6.7, 5.8 |

| Commit | Adds | A follower's µs a request | The floor's | Read p99, ms | Worst second | Cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 18b9120 | The protocol on the serving thread, idle priority, purges by range | 32.5, 32.4, 28.0 | 15.7, 15.4, 15.2 | 6.8, 7.9, 3.3 | 11, 16, 4.6 | 0.5, 0.5, 0.0 |
| 5993ce2 and a few fixes | Hash indexes, and reads from the page cache | 28.5, 27.5, 26.2 | 14.2, 14.8, 12.6 | 5.2, 4.1, 3.2 | 9.6, 12, 4.2 | 0.4, 0.1, 0.0 |

Both were held in their last run, when the host stole nothing, and in no other. Half a stolen core doubles the p99. The floor, a
few seconds earlier, lost almost none, so the theft may follow the load or the memory that it touches. Each part's own page has its gain
alone, from a smaller cluster.

## Against the earlier commits

2 million rows. Each commit used its own generator, and 28b78c3's cut a scan into ranges.

| | | Read p50, ms | p99 | Worst second | The nodes' cores |
| --- | --- | --- | --- | --- | --- |
| The peak | `baseline` (void) | 410, 8.1, 6.4 | 1,147, 88, 58 | 1,229, 129, 106 | 18.5, 18.5, 18.4 |
| | f0415f7 | 0.98, 0.98, 0.98 | 3.0, 2.9, 2.9 | 6.0, 4.5, 3.1 | 9.8, 9.8, 9.7 |
| 1.5 times, 64 MiB of cache | 28b78c3 | 3.1, 4.0, 3.5 | 13, 15, 14 | 24, 24, 19 | 15.6, 15.9, 15.8 |
| | b62d6ab | 1.7, 1.6, 1.7 | 6.0, 5.4, 5.8 | 9.1, 7.9, 7.9 | 13.9, 13.5, 13.9 |
| Twice, the same | 28b78c3 (two void) | 8.4, 9.6, 7.7 | 40, 48, 29 | 75, 73, 35 | 16.8, 16.4, 16.8 |
| | b62d6ab | 3.4, 3.3, 3.5 | 11, 11, 11 | 14, 12, 13 | 15.7, 15.7, 15.9 |

Above the peak, one cursor lost its pace in five runs of six. It got 128 KiB of work in each turn of the loop, and turns had grown
to over a millisecond. That was then doubled, but not timed again above the peak.

## Beside Valkey

`bench/compare`, 500,000 rows, 1,024 connections, 2 s. Thousands a second.

| | 28b78c3 | b62d6ab | Valkey, six runs | The ceiling, six runs |
| --- | --- | --- | --- | --- |
| Reads with 7% writes | 436, 497, 509 | 550, 529, 596 | 281 to 320 | |
| `RECENT` | 483, 564, 635 | 631, 588, 642 | 366 to 402 | 657 to 762 |
| At a timestamp | 504, 560, 628 | 597, 585, 640 | | |
| Pipelined | 3,370, 4,350, 4,530 | 3,270, 3,080, 3,690 | 1,750 to 2,130 | 7,300 to 7,930 |
| One scan | 1,960, 1,970, 2,050 | 2,000, 1,740, 1,860 | 473 to 631 | |

So the mix is 1.7 to 1.9 times Valkey, and reads at a timestamp are 77 to 88% of the ceiling. The targets were 2 times, or 90%. The loss
in pipelines was [traced and cured](read-pipeline.md#measured) afterwards, but this comparison was not run again.

## A request's budget

A follower in a cluster of five at the peak's rate for each node, on a busy machine, sampled for 8 s. The target of 1.6 times the floor
allows 9 µs beyond the first row.

| | µs a request |
| --- | --- |
| `send`, `recv`, `epoll_wait` and the pacer's sleep, as in the floor | 15.3 |
| `sendmsg`, for replies and messages of several parts | 0.8 |
| A miss: `preadv2` | 1.6 |
| A miss: finding the file, the checksum and LZ4 | 0.9 |
| Searching ingest and the hash indexes | 1.5 |
| Parsing, planning, the pipeline and the reply | 3.4 |
| Applying records, lulls and probes | 1.7 |
| Writes, scans and documents | 1.0 |
| The event loop and streams | 0.9 |
| Libraries without frame pointers (LZ4, xxHash, jemalloc) and the rest | 2.2 |
| The store's and the background threads | 0.6 |

None of Varve's functions takes 0.3 µs. Only mapping the tables would remove a whole row, and it was refused for its signals and stalls.

## Why each miss remains

| Target | Measured | Why |
| --- | --- | --- |
| A read p99 of 2 ms | 3.6 to 4.2 | Reads of the past have 2.2 to 2.8. Three quarters are `LATEST`, which also wait from the end of one lull to the news of the next. |
| Every second within 5 ms | 88 to 97% | **Not traced.** The worst two of each run had no stolen time, and in two runs of three the worst had a pickup. The suspects are steps of compaction, which write to a directory at full speed, and the disk's interrupts, which on another machine gave serving threads turns of up to 14 ms. |
| 1.5 times the peak held | 8 to 9 ms, on small data | 24 of 32 cores are busy, 10 of them the generator's, which is three quarters kernel |
| 1.6 times the floor's CPU time | 1.75 to 2.0 | The budget above |
| One connection for each node, with writes and documents | Reads' p50 is 4.5 ms | Replies keep their order, so each read waits for the commit before it. At 23,000 requests a second, a stall of 44 ms fills the generator's 1,024 places. |

Next I would spread each step of compaction over its time, and log every serving turn over 2 ms with its cause in a run of full size.

## Five minutes on 40 million rows

At f0415f7, with trusted clocks and 100,000 documents, which loaded in 140 s. The floor ran for 30 s before each run, and was held each time. Waits are in ms.

| | Varve | The floor |
| --- | --- | --- |
| Reads: p50 | 1.07, 1.14, 1.10 | 0.76, 0.76, 0.80 |
| Reads: p99 | 3.65, 4.22, 3.55 | 1.20, 1.20, 1.25 |
| Reads of the past alone: p99 | 2.24, 2.82, 2.18 | |
| Reads: p99.9 | 9.1, 7.6, 6.3 | 1.4, 1.4, 1.5 |
| Reads: p99 in the worst second | 23, 21, 12 | 1.2, 1.2, 1.3 |
| Seconds within 5 ms, of 300 | 272, 265, 290 | All |
| The median second's p99, with a pickup and without | 4.4 and 3.2, 4.2 and 3.5, 4.0 and 3.3 | |
| Writes: p99 | 17, 18, 16 | |
| Documents: p99 | 13, 14, 13 | |
| A follower's CPU time for a request, µs | 27.5, 28.6, 28.0 | 14.6, 14.3, 16.0 |
| Cores of all nodes | 11.1, 11.4, 11.3 | 5.5, 5.4, 6.0 |
| Cores that the host withheld | 0.01, 0.14, 0.01 | 0.01, 0.01, 0.04 |

In each run nothing failed, 238 million answers were checked, and 99.9% of writes committed. The scans kept their pace, each on one
connection. The generator used 7.3 cores. The two largest nodes used 2.3 and 1.7 GiB.
