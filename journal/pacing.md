# Pacing the leader's uploads

Between machines, flushes and compactions sent tables at line rate. The log's creates and clients' replies
waited behind them, and three times a leader lost the lead with no fault. [The budget](one-budget.md#the-budget) has the rules
that came of this.

## The rig

`bench/narrow_link.py` puts the leader in one network namespace, MinIO, a follower and the benchmark in another,
and a `tbf` queue on a router between them. It offers 25,000 writes and 2,000 reads a second, all to the leader.
The log, its pushes and the replies then take 12 MB/s, and a flush comes every 14 s.

Everything ran on three or six cores that other work also used, so clients' waits are noisy. The length of the
link's queue is the steady figure.

## What decides the rate

The link is 60 MB/s, and drops nothing. The first table has one run of 90 s for each way.

| | No pacing | By delay | By need, with a brake |
| --- | --- | --- | --- |
| The queue's p99 in the worst second, ms | 137 | 24 | 1.5 |
| Seconds in which that passed 5 ms | 38 | 42 | 0 |
| The most sent in a second, MB | 60 | 58 | 40 |
| The longest write, ms | 569 | 264 | 300 |
| Failed | 28,033 | 0 | 0 |
| A flush's upload, s | Not timed | About 3 | About 5 |

**By delay** is like LEDBAT: speed up until the log's creates take 2 ms more than twice their best, then back
off. It needs to know nothing of the leader, and finishes sooner. But it finds the link's limit only by filling
the queue, so every second of an upload is over the reads' budget. `journal/patches/pacing-by-delay.patch` has it.

**By need** sends no faster than the backlog requires, and so makes no queue while the link has room. Alone it
would do nothing for a load, whose need has no limit. So the delay's controller stayed as a brake, with a loose
target. It judges by the least late create of each 50 ms, so one slow create slows nothing.

Three more runs of 60 s, in turn, with one build:

| | No pacing | Paced |
| --- | --- | --- |
| The queue's p99 in the worst second, ms | 129, 114, 129 | 0.1, 1.5, 1.7 |
| Seconds in which that passed 5 ms | 22, 20, 22 | 0, 0, 0 |
| Reads' p99 in the worst second, ms | 143, 126, 137 | 55, 115, 98 |
| The longest write, ms | 608, 544, 627 | 238, 701, 554 |
| Failed, of 1.6 million | 18,745, 21,140, 27,965 | 0, 19,924, 6,660 |
| The load, s | 8.1, 8.1, 8.8 | 8.0, 10.2, 8.2 |

The paced runs' failures came with the queue empty, in seconds when the rig's own sampler also ran late. So the
cores were most likely the cause.

In 300 s on 3 million rows and 80 MB/s, compaction wrote 5.3 GB. It once had no break for over two minutes, and
caught up when the leader was sending 57 MB/s in all. The queue's p99 stayed under 3 ms. That run had three cores,
which were too few: 6% of its requests were never sent.

## How the rate is kept

Uploads take turns to hand libcurl 56 KiB, or a millisecond's worth if that is more. Every upload gets a turn
several times a second, far within MinIO's idle timeout of 2 s, and none was sent again in the runs that counted
that. `SO_MAX_PACING_RATE` was not built: it limits one socket, where up to six uploads share a rate that changes
while they run.

## Loads on a fast link

| Seconds to load | No pacing | Paced |
| --- | --- | --- |
| 4 million rows, unpaced first | 15.3, 14.6, 13.8 | 15.4, 15.3, 14.1 |
| The same, paced first, on busier cores | 15.8, 30.7, 15.9 | 29.7, 30.1, 15.1 |
| 2 million rows, on a disk, with `MINIO_FS_OSYNC=on` | 19.9, 8.7 | 11.2, 10.7 |

The brake acted once in those eight paced runs. The first row leaves room for a cost of about 2%.

The last row's runs went on to the usual writes, to see whether an upload delays the log at the store itself.
The longest write was 107 and 88 ms without pacing, and 45 and 102 ms with it. So on this disk it showed no clear
effect. Between machines it did: three uploads at line rate cut another host's creates from 130 a second to 54.

## Lost packets and the lease

A record is often one packet. If it is lost, TCP waits 0.2 s, then 0.4 and 0.8, and the lease is gone. A second
copy of the create is sent only once, and for one request in twenty. The log's connections now have a least
timeout of 50 ms, which needs Linux 6.15, and do not double it at first. No rule of the lease changed.

These links are too narrow for the load, and drop what does not fit in 256 KiB.

| 26 MB/s, 40 s | Before | Paced | Paced, with quick resends |
| --- | --- | --- | --- |
| The longest write, s | 3.5 | 0.87 | 0.40, 0.34 |
| Failed | 211,306 | 71,005 | 2,538, 142 |

| 20 MB/s, 30 s | Neither | Both |
| --- | --- | --- |
| The longest write, s | 3.3, 3.1, 2.6 | 0.8, 1.2, 1.5 |
| Reads' p99 in the worst second, ms | 4,063, failed, failed | 70, 81, 58 |
| Failed | 226,591, 211,563, 174,819 | 42,303, 62,156, 64,756 |
| Leads lost | 0, 0, 1 | 0, 0, 0 |

One lost lead is too few to show that none will be. A link that clients' replies alone fill can still cost it.

## Wrong guesses

- The need was thought to be about 4 MB/s times the write amplification. Tables compress less than records do: the
  peak flushes 9 MB/s, and between machines compaction added 27.
- The first rate rose steadily as ingest grew, which put its peak at the end of each flush. It now stays level for
  as long as it can.
- The brake first acted every 50 ms while creates were late. In a model of a store 60 ms away, that used only 56% of
  the link. It now waits for the last step to show.
- A burst after each flush looked like the pacing's fault. It went away once the follower had no disk cache, and so
  stopped copying tables from the leader.

## What is left

- Compaction's reads come in at full speed, between its waits for uploads. The rig does not narrow that direction.
- The rate for a long merge grows with time, since the plan does not say how much is left. So its peak is above its mean.
- Amazon S3 was not tried, nor a load that is mostly large values.
