# The main job on the final code

These runs are of 89a5232b, on virtual machines of 32 cores, with default settings unless stated. Waits are in ms, and each cell has the runs in order. No answer was wrong in any run that gave a report.
[The manual](../docs/performance.md) has the summary and [the plot](../docs/peak.svg).

## Far, with a change feed and a filtered scan

```sh
bench/far.py report.json --beside --documents 20000 --cache-disk 2GiB
varve bench harrowgate --floor --rows 2000000 --warm-up 2s --length 8s    # before each
```

The feed is `varve changes --follow` of all keys, at one follower. The scan is an unpaced `varve export --where` of all rows, of which one in a thousand match. Each began again when it ended, and their rows were counted, not checked.

| Five minutes | Run 1 | Run 2 | Run 3 | The floor |
| --- | --- | --- | --- | --- |
| Verdict | Void | Void | Void | Held |
| The generator's lateness: p99, whose limit is 5 | 5.8 | 14,700 | 5.5 | |
| Cores that the host withheld: mean, most | 0.01, 0.0 | 5.9, 18 | 0.01, 0.1 | 0.01 |
| Failed requests | 0 | 125,540 | 0 | |
| Changes of leader | 0 | 0 | 0 | |
| Answers checked, in millions | 238 | 229 | 238 | |
| Reads: p50, p99, p99.9 | 3.6, 29, 63 | 49, 15,500, failed | 3.5, 28, 59 | 1.1, 1.7, 1.9 to 2.6 |
| The worst second | 166 | Over 1% failed in 11 seconds | 114 | 1.8, 1.7, 1.7 |
| The leader's read p99 | 50 | Failed | 51 | |
| Writes: p50, p99 | 150, 291 | 266, 2,490 | 152, 291 | |
| Documents: p99 | 254 | 1,060 | 254 | |
| A follower's µs a request, with the feed's and scan's work | 47.6 | 40.1 | 47.7 | 13.3, 12.5, 12.4 |
| The largest node, GiB | 1.83 | 1.85 | 1.81 | |
| Loading, with no delay at the store, s | 143 | 175 | 132 | |
| One filtered scan, s | 89, 89, 90 | 185 | 86, 93, 94 | |
| The feed's changes a second, until each `TOOOLD` | 8,400, 7,800, 7,600 | 2,600 | 9,300, 7,700, 7,600 | |
| The store's requests a second | 1,361 | 1,718 | 1,368 | |

In run 1 those requests were 318 creates, 705 gets, 171 looks, 163 deletes and 4 lists, which read 31 MB a second and wrote 42.

**The peak is not held in any second.** The quiet runs' p99 is about twice that of [runs of 70 s with no feed or scan](far-pickups.md). These runs cannot say how much of that is the feed, the scan or the length.
Nor do they compare the two builds. Memory rose by about 0.1 GiB in five minutes.

**There is no margin.** In run 2 the host took up to 18 cores in the first minute, and requests failed with `OVERLOADED` and `UNAVAILABLE`. **The feed [did not keep up](bugs/feed-falls-behind-the-far-peak.md).**

A far run of five minutes with neither feed nor scan was stopped after 560 s, before it had reported. Its cores had waited 2,135 s for the host, against 2,400 in run 2. So there is no such figure for this build.

## Near

`varve bench harrowgate --documents 20000 --seed 312` ran once, and is void. The host withheld 2.4 cores on average, and up to 10. Nothing failed, and 238 million answers were checked.
Reads had a p50 of 2.8, a p99 of 60 and a worst second of 158. Writes had 9.2 and 164. A follower took 35.4 µs a request, and the largest node 2.1 GiB.
Seconds had a p99 of 29 to 158 in the first half, and 4 to 12 in the last minute. 24 of 300 were within the limit.

## A tenth of the peak

```sh
bench/far.py report.json --seconds 15 --nodes 4 --rows 200000 --documents 500 --rate 0.1 --connections 200 \
  --cache-disk 1GiB --checkpoint-interval 5s --retention 10s --warm-up 4s
bench/durable_writes.py; bench/durable_writes.py --durability store --stall 0; bench/failover.py kill --far --rounds 5
```

The three settings with a star ran at the same time, and in their third runs the host took 6.7 cores. The three scripts of the last line ran at the same time too. Nothing failed.
The warm-up is short, so the store's requests may include building the reserve. They are creates, gets, looks, deletes and lists.

| | `LATEST` p50 | Its p99 | Write p50 | Its p99 | Store requests a second |
| --- | --- | --- | --- | --- | --- |
| Default | 1.36, 1.34, 1.36 | 3.5, 3.4, 2.7 | 120, 116, 115 | 209, 199, 186 | 483, 491, 489 |
| `--durability deputies` | 1.44, 1.50, 1.46 | 4.7, 4.9, 5.4 | 2.9, 3.0, 3.0 | 7.4, 7.7, 8.1 | 232, 232, 232 |
| `VARVE_S3_IS_AMAZON=yes`\* | 1.8, 1.6, 15 | 12, 5.8, 48 | 95, 94, 119 | 176, 180, 203 | 438, 443, 456 |
| `--deadlines notafter`\* | 31, 31, 45 | 48, 48, 80 | 150, 156, 180 | 236, 246, 283 | 1,131, 1,106, 1,055 |
| That, with `--durability deputies`\* | 32, 31, 45 | 51, 50, 82 | 47, 46, 74 | 150, 137, 156 | 892, 897, 847 |
| Default, on a MinIO of the same machine | 1.41, 1.42, 1.39 | 3.2, 5.4, 4.7 | 12.9, 13.4, 12.9 | 22, 23, 28 | 1,712, 1,587, 1,620 |

| | |
| --- | --- |
| Updates a second of one key by eight clients | 9, 10, 9 by default, and 538, 508, 534 with `durability deputies` |
| A stall of 25 s in that mode | None of 72,989, 77,422 and 76,648 writes failed. The longest took 151, 181 and 115. |
| From a kill of the leader of three nodes to the next write: the median of five | 936, 949, 947. All lay between 713 and 1,192. |

## Not run

There was no time for `durability deputies` at full size, or for a pair with release 0.4.0. [An earlier pair](where-the-time-goes.md#far-at-full-size-at-35d57a81) has both, on older builds.
