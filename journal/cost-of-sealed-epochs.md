# What sealed epochs cost

Since release 0.2.0 (8884255), [each commit ends with a look at the gate](sealed-epochs.md), peer links run over TLS, dates
come from a logged timeline, and [the heap keeps no freed pages](level-memory.md). None of it was meant to change the speed.
These runs say what it did. No answer was wrong in any of them, no request failed, and no leader changed unasked.

## Method

Each comparison of timings ran on an idle virtual machine, with 32 AMD EPYC cores and 126 GiB, which carried 16 nodes and the generator.
The store was a directory, and the data fitted in the page cache. The builds ran in turn, and each cell has every run, in order.
Waits are in ms. During a run with a star, the host withheld 0.7 to 6.1 cores. During the others it withheld at most 0.23.

```
short='--warm-up 3s --checkpoint-interval 5s --retention 10s --scan-length 15s'
varve bench harrowgate $short --rows 5000000 --documents 5000 --length 30s [--no-trust-clock]
varve bench harrowgate $short --rows 200000 --documents 500 --length 15s --rate 0.1 --store-delay 20ms --no-trust-clock
```

The benchmark trusts clocks unless it is told not to, so `--no-trust-clock` gives the nodes' defaults.

## All changes together

| The peak, default settings | 8884255 | 81269b1 |
| --- | --- | --- |
| Reads: p50 | 5.5\*, 4.9\*, 4.9 | 5.7\*, 2.8, 2.7 |
| Reads: p99 | 37\*, 41\*, 9.9 | 30\*, 5.9, 7.8 |
| Reads: p99 in the median second | 11\*, 7.9\*, 7.9 | 19\*, 5.3, 5.1 |
| Reads: p99 in the worst second | 96\*, 74\*, 53 | 49\*, 28, 58 |
| Writes: p50 | 6.6\*, 5.8\*, 5.8 | 16\*, 6.3, 6.2 |
| Writes: p99 | 51\*, 50\*, 12 | 59\*, 13, 16 |
| A follower's CPU time for a request, µs | 29.6\*, 26.4\*, 28.2 | 33.4\*, 29.6, 28.7 |
| The leader's cores | 1.6\*, 1.5\*, 1.5 | 2.0\*, 2.1, 2.1 |
| The largest node, MiB | 910, 848, 849 | 676, 669, 671 |
| Creates a second | 630\*, 650\*, 690 | 480\*, 630, 630 |
| Looks a second | Counted as gets | 1,690\*, 2,890, 3,040 |

| The peak, trusted clocks | 8884255 | 81269b1 |
| --- | --- | --- |
| Reads: p50 | 4.4\*, 1.00, 1.05 | 3.3\*, 1.31, 1.18 |
| Reads: p99 | 47\*, 3.0, 3.2 | 26\*, 5.1, 4.3 |
| Reads: p99 in the worst second | 69\*, 3.8, 5.1 | 50\*, 10, 5.5 |
| Writes: p50 | 22\*, 8.8, 9.1 | 18\*, 9.7, 9.2 |
| Writes: p99 | 106\*, 14, 16 | 69\*, 21, 15 |
| A follower's CPU time for a request, µs | 29.0\*, 25.2, 26.5 | 30.4\*, 28.5, 27.1 |
| The leader's cores | 1.4\*, 1.2, 1.4 | 1.7\*, 1.7, 1.7 |
| Creates a second | 420\*, 470, 460 | 480\*, 630, 660 |
| Looks a second | None | 510\*, 650, 680 |
| Verdict | Void, held, not held | Not held |

| A tenth of the peak, a store 20 ms away, default settings | 8884255 | 81269b1 |
| --- | --- | --- |
| Reads: p50 | 27, 26, 26 | 25, 25, 25 |
| Reads: p99 | 56, 71, 49 | 86, 106, 47 |
| Reads: p99 in the median second | 51, 49, 49 | 48, 48, 47 |
| Reads: p99 in the worst second | 93, 139, 74 | 164, 158, 48 |
| Writes: p50 | 37, 29, 29 | 64, 64, 49 |
| Writes: p99 | 64, 87, 51 | 131, 154, 70 |
| A follower's CPU time for a request, µs | 136, 121, 124 | 148, 147, 141 |
| Creates a second | 218, 221, 220 | 220, 221, 223 |
| Looks a second | Counted as gets | 476, 486, 483 |

A write waits for a second request to the store, as the design says it must. The new build's second run was void. The tails of the first two
pairs are unexplained. The idle clusters below ran at the same time and on the same disk, which was a flaw in the method.

| From a signal to an idle leader until the next write, s | 8884255 | 81269b1 |
| --- | --- | --- |
| `kill -9` | 1.02, 0.92, 1.08, 1.03, 0.93, 1.06, 1.03, 0.91, 1.06 | 1.00, 0.89, 1.00, 1.00, 0.89, 1.03, 1.01, 0.87, 1.01 |
| `kill -STOP` | 1.00, 0.88, 1.03, 0.98, 0.89, 1.01, 0.95, 0.85, 1.03 | 0.96, 0.83, 0.99, 0.96, 0.82, 0.97, 0.91, 0.83, 0.96 |

Each trial had a new cluster of three `varve serve --threads 1 --cache-disk 0`, idle for about 3 s. One `PUT` went to a follower just after the signal,
and succeeded without a retry.

## Each change by itself

This is the peak with trusted clocks, as above but for 20 s. The old heap is the same binary with
`MALLOC_CONF=dirty_decay_ms:1000,background_thread:true`, which are the settings from before fcdf168.

| | 91c3a3f | b2e8e42, which adds sealed epochs | b1e0cc0, with the old heap | b1e0cc0 |
| --- | --- | --- | --- | --- |
| Reads: p50 | 1.04, 1.01, 1.07 | 1.04, 1.02, 1.07 | 1.25, 1.58\*, 1.23 | 1.29, 1.25, 1.28 |
| Reads: p99 | 3.2, 3.0, 3.1 | 3.2, 3.6, 3.3 | 4.6, 6.4\*, 4.4 | 5.1, 4.5, 4.8 |
| Reads: p99.9 | 4.9, 4.3, 4.3 | 5.2, 18, 4.7 | 6.3, 10\*, 6.1 | 7.7, 6.1, 7.7 |
| Reads: p99 in the worst second | 3.6, 3.9, 3.6 | 4.6, 23, 4.1 | 6.1, 8.6\*, 6.6 | 7.3, 5.8, 8.8 |
| Writes: p50 | 9.0, 9.0, 9.1 | 7.9, 7.7, 8.1 | 9.5, 11\*, 9.3 | 9.7, 9.5, 9.6 |
| Writes: p99 | 14, 13, 14 | 15, 15, 14 | 16, 24\*, 16 | 22, 16, 19 |
| A follower's µs for a request | 26.2, 26.0, 26.7 | 25.9, 25.9, 26.8 | 27.9, 30.1\*, 27.7 | 28.1, 28.0, 28.3 |
| The leader's cores | 1.33, 1.23, 1.31 | 1.54, 1.45, 1.49 | 1.71, 1.75\*, 1.78 | 1.79, 1.71, 1.74 |
| The largest node, MiB | 904, 836, 830 | 874, 862, 874 | 813, 833, 841 | 670, 670, 668 |
| Loading, s | 19, 17, 17 | 15, 15, 16 | 24, 23, 23 | 23, 26, 25 |

My guess was that the look made lulls work less well. It was wrong: on a near store, sealed epochs leave reads as they were.
The heap saves 160 MiB, and may add a little to the tail, though the ranges overlap. So the loss comes from another commit.

[TLS on peer links](peer-links.md) was the next suspect. These runs had trusted clocks, 2 million rows and 10 s.

| | 12453ce | 283f76e, three commits later, with TLS |
| --- | --- | --- |
| Reads: p50 | 1.25\*, 1.36\*, 1.02 | 1.95\*, 1.18, 1.10 |
| Reads: p99 | 5.8\*, 5.4\*, 3.1 | 9.5\*, 4.4, 3.9 |
| Reads: p99 in the worst second | 7.8\*, 6.6\*, 3.7 | 13\*, 8.3, 4.7 |
| Writes: p50 | 9.5\*, 10\*, 7.7 | 13\*, 9.2, 8.7 |
| Writes: p99 | 22\*, 20\*, 12 | 30\*, 17, 14 |
| The leader's cores | 1.52\*, 1.45\*, 1.41 | 1.64\*, 1.62, 1.54 |
| Loading, s | 9.4\*, 7.1\*, 6.5 | 10.4\*, 10.7, 9.4 |

TLS seems to account for most of the loss: about 1 ms of the reads' p99, and half as long again for a load. Only one pair was free of the
host's noise, but it agrees with the table before. The leader now encrypts each record once for each of 15 followers, which
is the likely cause. No profile was taken.

## An idle cluster

These are the rises of `INFO`'s `varve_store_` counters over 30 s, summed over 16 nodes, from 40 s after their last write. Each is one run, on a busy machine.

| | Creates | Gets | Looks | Listings | Deletes |
| --- | --- | --- | --- | --- | --- |
| 8884255 | 157 | 1,767 | Counted as gets | 28 | 158 |
| With sealed epochs | 158 | 625 | 1,319 | 28 | 156 |

[Sizing](../docs/sizing.md) had said 0.5 gets a second, which was already wrong for 8884255.

## The whole main job

One run of `varve bench harrowgate --documents 100000 --no-trust-clock` at b1e0cc0 checked 238 million answers.
It loaded in 225 s, and the host withheld 0.04 of a core. Reads had a p50 of 3.2, a p99 of 10 (3.6 for those of the past), a p99.9 of 18, and a p99 of 30 in the worst second.
Writes had a p50 of 7.1 and a p99 of 23, and a follower took 33.4 µs for a request. Each second the nodes made 600 creates, 2,560 looks, 520 deletes and 1.3 listings.
Memory rose until the caches were full, and then by 2% in the last three minutes for the median node. Five minutes cannot show that this stops.

| Most resident memory, MiB, in the 30 s up to | 30 s | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The largest node | 1,267 | 1,466 | 1,599 | 1,613 | 1,621 | 1,657 | 1,745 | 1,725 | 1,679 | 1,679 |
| The median node | 1,138 | 1,355 | 1,460 | 1,476 | 1,478 | 1,480 | 1,494 | 1,490 | 1,500 | 1,506 |
