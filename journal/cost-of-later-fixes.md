# What the later fixes cost

The 58 commits from a907fd1e to 54f4a5e4 fixed bugs of overload, space, dates, deputies and copied stores, among others. These runs measure all of it together.
**Median waits and CPU time are no worse, on MinIO or on a directory. But one of the new build's three runs on a directory was not held,**
where the old build held all three. No answer was wrong, no request failed, and no leader changed.

## Method

The machine's size, the commands and both loads are those of [What proof from present objects costs](cost-of-present-proof.md#method), except that
`VARVE_ACCEPT_NO_JOURNAL=yes` was set for both loads, in both builds. Each cell has every run, in order. Waits are in ms.

## MinIO

| 4 nodes, 2% of the peak | a907fd1e | 54f4a5e4 |
| --- | --- | --- |
| Verdict | Not held, in all three | Not held, in all three |
| Reads: p50 | 3.17, 3.17, 3.07 | 3.14, 3.14, 3.10 |
| Reads: p99 | 9.7, 9.7, 9.5 | 9.7, 9.7, 9.6 |
| Reads: p99.9 | 13.7, 13.3, 13.3 | 13.8, 13.2, 14.0 |
| Reads: p99 in the worst second | 12.9, 11.1, 11.9 | 11.9, 11.1, 12.2 |
| Writes: p50 | 20.2, 19.5, 20.2 | 20.0, 18.9, 18.4 |
| Writes: p99 | 50, 33, 89 | 33, 70, 32 |
| Writes: p99.9 | 91, 37, 124 | 41, 124, 38 |
| Failed requests | 0, 0, 0 | 0, 0, 0 |
| Wrong answers, of 457,000 a run | 0, 0, 0 | 0, 0, 0 |
| Cores of all nodes | 4.34, 4.35, 4.18 | 4.34, 4.32, 4.23 |
| The leader's cores | 2.30, 2.32, 2.24 | 2.31, 2.31, 2.28 |
| A follower's CPU time for a request, µs | 363, 361, 346 | 360, 358, 347 |
| Creates in the run, thousands | 11.3, 11.9, 11.5 | 11.7, 11.6, 12.1 |
| Gets, thousands | 95, 96, 96 | 96, 96, 96 |
| Looks, thousands | 61, 62, 62 | 62, 62, 63 |
| Cores that the host withheld | 0.11, 0.09, 0.04 | 0.06, 0.04, 0.06 |

Every run missed both limits for reads: 5 ms in the worst second, and 10 ms at p99.9. One run of each build also missed the writes' limit of 50 ms at p99.
The median write is 6% shorter, but the ranges overlap, so that is not shown to be a gain.

## A directory

| 16 nodes, a quarter of the peak | a907fd1e | 54f4a5e4 |
| --- | --- | --- |
| Verdict | Held, in all three | **Not held**, held, held |
| Reads: p50 | 0.94, 0.99, 0.90 | 0.92, 0.94, 0.93 |
| Reads: p99 | 2.37, 2.11, 1.98 | 2.37, 2.02, 2.08 |
| Reads: p99.9 | 3.39, 2.66, 2.69 | **16.3**, 2.53, 2.82 |
| Reads: p99 in the worst second | 2.88, 2.30, 2.27 | **18.9**, 2.27, 2.56 |
| Writes: p50 | 3.49, 3.55, 3.46 | 3.52, 3.49, 3.52 |
| Writes: p99 | 6.21, 5.44, 7.55 | 8.96, 7.87, 5.63 |
| Writes: p99.9 | 9.3, 8.3, 9.9 | 26.4, 11.4, 11.4 |
| Failed requests | 0, 0, 0 | 0, 0, 0 |
| Wrong answers, of 3.9 million a run | 0, 0, 0 | 0, 0, 0 |
| Cores of all nodes | 9.01, 9.15, 9.07 | 9.12, 9.02, 9.01 |
| The leader's cores | 2.79, 2.82, 2.77 | 2.78, 2.79, 2.79 |
| A follower's CPU time for a request, µs | 70.8, 72.1, 71.7 | 72.1, 70.9, 70.8 |
| Creates in the run, thousands | 19.2, 19.2, 19.1 | 19.0, 19.2, 19.2 |
| Gets, thousands | 837, 836, 836 | 834, 837, 834 |
| Looks, thousands | 324, 305, 366 | 351, 330, 337 |
| Cores that the host withheld | 0.04, 0.02, 0.01 | 0.02, 0.01, 0.01 |

The new build's first run missed both limits for reads. The cause is not known: over that run, the host withheld no more than in the others.
The slowest writes are slower too. Their p99.9 is above the old build's range in all three runs, and their p99 in two. Three runs cannot tell either finding from chance.

## The length of a turn

A turn of both loads, with starting, loading and stopping, took 54.6, 52.7 and 52.0 s with the old build, and 58.1, 58.7 and 58.2 s with the new.
Since f3ce8c75 a local cluster stops its nodes with SIGTERM, so that the leader hands over, and waits up to 5 s for them. They used to exit at once.
That may be the extra 5.5 s, though no run tested it alone.

## Not measured

- Commits after 54f4a5e4, among them fe0360a7 and f5c8a4c4, which change handovers and elections on MinIO.
- Any one fix alone, and the cases that the fixes are for: overload, a nearly full store and clusters with deputies.
- MinIO's own CPU time. The whole machine used 741, 712 and 690 CPU seconds for a turn of the old build, and 707, 700 and 694 for one of the new.
- MinIO with several drives or across a network, and Amazon S3.
- The full peak, a run of full size or length, memory, and the time of a failover.

## From 5a8c6014 to e7fca9fd

These fixed drains, disputed dates, elections and the Python client, among others. Only the directory's load ran, three times each and in turn.
**The host was busy, so the runs show little.** Each build had one in which it hardly waited for a core. In those the medians are alike, but the new build's had waits of up to 0.3 s in three of its seconds, for no known cause.

| 16 nodes, a quarter of the peak | 5a8c6014 | e7fca9fd |
| --- | --- | --- |
| Seconds waited for the host's cores | 39, 0.9, 187 | 0.4, 155, 184 |
| Reads: p50 | 1.09, 0.98, 10.5 | 0.94, 8.3, 9.3 |
| Reads: p99 | 37, 2.2, 158 | 22, 168, 130 |
| Writes: p50 | 3.58, 3.52, 21.5 | 3.39, 18.9, 20.0 |
| Writes: p99 | 54, 5.8, 190 | 29, 199, 160 |
| Failed requests | 0, 0, 0 | 0, 0, 0 |
