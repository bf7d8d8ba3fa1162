# The main job on default settings, against 0.2.0

[Fresh reads](fresh-reads.md), [writes](a-writes-wait.md) and [background work](one-budget.md) were each timed on small data. These runs were to show what they give
together at full size. **Neither build held the peak, and the host withheld 1.2 to 4.6 cores from every run.** The generator fell behind in four of the six, which makes them void.
So they show the builds on a crowded host, and not what either does on a quiet one.

## Method

A virtual machine with 32 AMD EPYC cores and 126 GiB ran nothing but the 16 nodes and the generator. The stores were directories on ext4, of 17 to 20 GiB each, so both fitted in the page cache.
The builds ran in turn, and each run started new nodes. Each build's first run came straight after its load, and the next two used that store again.

```
export VARVE_ACCEPT_NO_JOURNAL=yes
varve bench harrowgate --documents 20000 --store DIR --seed 77 --rerun N --warm-up 12s --length 90s --json    # N is 0, 1 and 2
varve bench harrowgate --documents 20000 --floor --warm-up 2s --length 15s --json                             # after each run of 935e6f73
```

The benchmark of 0.2.0 also had `--no-trust-clock`, which gives its nodes their defaults. The main job lasts five minutes, and these runs 90 s.

## Every run

Each cell has three runs, in order. Waits are in ms.

| | 0.2.0 (8884255) | 935e6f73 | The floor |
| --- | --- | --- | --- |
| Verdict | Void, void, not held | Void, void, not held | Held, held, not held |
| Cores that the host withheld | 4.3, 4.6, 1.2 | 2.3, 2.3, 1.3 | 0.5, 0.3, 0.4 |
| In the second when it took most | 7.4, 7.5, 3.2 | 5.8, 8.3, 2.8 | 1.7, 1.1, 1.7 |
| Reads: p50 | 23, 19, 8.1 | 4.7, 4.0, 2.8 | 0.92, 0.90, 0.90 |
| Reads: p99 | 99, 65, 28 | 26, 32, 13 | 1.8, 1.6, 2.0 |
| Reads: p99.9 | 152, 95, 41 | 42, 54, 22 | 3.4, 2.5, 7.5 |
| Reads: p99 in the median second | 61, 47, 20 | 22, 24, 12 | 1.7, 1.4, 1.8 |
| Reads: p99 in the worst second | 190, 121, 54 | 47, 68, 23 | 2.7, 2.1, 6.7 |
| Seconds within 5 ms | 0, 0, 0 of 90 | 0, 3, 0 of 90 | 15, 15, 13 of 15 |
| `LATEST`: p50 | 28, 23, 10 | 5.1, 4.4, 3.0 | |
| `LATEST`: p99 | 105, 69, 30 | 27, 34, 13 | |
| Reads of the past: p50 | 6.8, 5.6, 2.0 | 3.2, 2.8, 1.9 | |
| Reads of the past: p99 | 44, 33, 12 | 21, 27, 11 | |
| Writes: p50 | 34, 27, 11 | 15, 13, 9.2 | 1.0, 1.0, 1.0 |
| Writes: p99 | 125, 83, 36 | 50, 61, 26 | 2.0, 1.7, 2.3 |
| Documents: p99 | 115, 78, 34 | 37, 45, 20 | |
| The generator's lateness: p99 | 10.2, 8.2, 3.0 | 5.3, 7.0, 3.3 | |
| A follower's µs for a request | 37.7, 36.2, 36.6 | 40.1, 38.5, 39.2 | 17.6, 17.1, 17.2 |
| The busiest node's cores | 1.8, 1.8, 1.8 | 2.6, 2.6, 3.1 | |
| Cores of all nodes | 15.0, 14.5, 14.6 | 16.7, 16.2, 16.9 | 6.6, 6.4, 6.4 |
| The generator's cores | 8.5, 8.1, 8.5 | 8.2, 7.9, 8.1 | |
| The largest node, MiB | 1,894, 1,648, 1,547 | 1,637, 1,560, 1,600 | |
| The latest scan, s behind its pace | 22, 1.4, 0 | 0, 0, 0 | |
| Loading, s | 239 | 280 | |

No answer was wrong, of 97 to 101 million checked in each run. No request failed, no leader changed, and at least 99.6% of writes committed.

## What they show

- **Only the third pair is a fair comparison,** since 0.2.0 lost twice as much to the host in the others. In it the reads' median fell to a third, and their p99 and worst second to under half.
- **The gain is in `LATEST`.** In that pair, reads of the past did not change. Their p99 is now close to that of fresh reads, so the proof is no longer most of the tail.
- **It costs CPU time in every pair:** 6 to 7% more for a follower's request, and 11 to 15% more for all nodes. That is 2.3 times the floor for a request, where the target is 1.6.
- **There is little slack.** A follower needs about 0.9 of a core and has one serving thread, so it is probably slow to clear a queue once the host has paused it.
  The floor lost fewer cores, so it does not show how much of the miss is the host's.
- The load took longer. That is one run of each, and the theft during it was not recorded.

## The worst seconds

These are from `bench/seconds.py --worst 3`, for 935e6f73. The four causes are ms of [slow turns](worst-second.md#counting-slow-turns), summed over the nodes. All 16 nodes were over the limit in each.

| Run | Second | p99 | Cores withheld | `blocked` | `host` | `no_core` | `work` | A pickup |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 20 | 47 | 2.9 | 6 | 192 | 2,186 | 6,745 | |
| 1 | 19 | 46 | 3.2 | 14 | 242 | 2,374 | 9,934 | |
| 1 | 18 | 43 | 3.1 | 10 | 294 | 2,244 | 8,041 | |
| 2 | 20 | 68 | 8.3 | 41 | 1,795 | 2,668 | 9,791 | Yes |
| 2 | 21 | 57 | 4.7 | 29 | 665 | 1,735 | 7,023 | Yes |
| 2 | 12 | 48 | 4.9 | 19 | 719 | 1,393 | 6,994 | |
| 3 | 25 | 23 | 2.8 | 46 | 251 | 667 | 4,108 | Yes |
| 3 | 26 | 22 | 1.4 | 0 | 51 | 881 | 2,163 | |
| 3 | 41 | 20 | 0.9 | 0 | 14 | 600 | 1,889 | Yes |

The host took at least 0.15 of a core in 264 of the 267 slow seconds, so they cannot be traced further. The median second's p99 was 25, 27 and 12.4 with a pickup, and 21, 22 and 11.8 without.

## Earlier builds, on a quiet host

None of these was held. The host withheld at most 0.14 of a core, and there were 40 million rows. Waits are in ms.

| | 0.3.0 at 429fd41, default settings | Before 0.2.0, at f0415f7, with trusted clocks and no TLS between nodes |
| --- | --- | --- |
| Runs | One of 70 s | Three of five minutes, with 100,000 documents |
| Reads: p50 | 2.0 | 1.07, 1.14, 1.10 |
| Reads: p99 | 6.0 | 3.65, 4.22, 3.55 |
| Reads: p99 in the worst second | 42 | 23, 21, 12 |
| Seconds within 5 ms | 39 | 272, 265, 290 |
| A follower's CPU time for a request, µs | 36.4 | 27.5, 28.6, 28.0 |

The second column owes part of its speed to a mechanism that [has been removed](fresh-reads.md#lulls), so do not expect it of
[`--trust-clock`](../docs/operations.md#virtual-machines) now.

## Still to measure

- The same runs on a quiet host, for five minutes. The last quiet run at full size was [at 429fd419](worst-second.md#what-they-showed), before several of these changes. It was not held either.
- Whether fewer packets between nodes win back the CPU time. The candidates are `ProofTuning::spacing_per_follower` at 40 or 60 µs, `SequencerTuning::nodes_per_spacing` at 4 or 3,
  and records that are not compressed. That trial has not been run, and no constant was changed.
