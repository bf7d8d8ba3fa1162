# What the fixes of 0.2.0 cost in speed

Commits c7f69b5 and 9831bf6 ran in turn, three times each, on an idle 32-core machine. That release's `docs/performance.md`
has the command. No request failed, and no answer was wrong. Waits are in ms.

| Store | Build | Reads: p50 | Reads: p99 | Worst second | Writes: p99 | Cores of all nodes |
| --- | --- | --- | --- | --- | --- | --- |
| A directory | c7f69b5 | 1.12, 0.98, 0.98 | 9.5, 2.9, 2.8 | 14, 18, 3.0 | 24, 12, 14 | 10.6, 9.8, 9.7 |
| | New, trusted clocks | 1.01, 0.98, 1.02 | 2.9, 2.9, 3.0 | 3.5, 3.8, 11 | 15, 12, 13 | 10.1, 9.9, 10.2 |
| | New, the default | 4.6, 4.7, 4.9 | 8.0, 7.9, 9.0 | 45, 34, 38 | 9.3, 8.8, 10 | 10.5, 10.4, 10.8 |
| 20 ms away | c7f69b5 | 11.0, 10.5, 10.6 | 28, 25, 25 | 39, 41, 40 | 65, 58, 58 | 14.4, 13.9, 14.2 |
| | New, trusted clocks | 10.8, 10.6, 11.0 | 25, 25, 26 | 36, 36, 36 | 58, 58, 61 | 14.6, 14.2, 14.6 |
| | New, the default | 32, 32, 32 | 54, 54, 54 | 80, 84, 86 | 57, 56, 58 | 14.6, 14.6, 14.6 |

- The [round trip for fresh reads](bugs/frozen-clock-stale-reads.md) is the one cost that shows. It makes the median read 4.7 times as
  slow on a directory, and 3 times on the distant store. Writes get quicker on a directory, since there are no lulls to wait for.
- With trusted clocks, all the other fixes up to that commit together are within the old build's range, but for perhaps 2% more CPU. They
  include the get of the store's id beside each create, and tokens that live twice as long.

## With the later fixes

Commits c7f69b5 and 49816bf ran in the same way, on another such machine, where the old build was a little slower than above. No request
failed, and no answer was wrong.

| Store | Build | Reads: p50 | Reads: p99 | Worst second | Writes: p99 | Cores of all nodes |
| --- | --- | --- | --- | --- | --- | --- |
| A directory | c7f69b5 | 1.07, 1.17, 1.20 | 3.5, 3.7, 3.9 | 4.4, 5.1, 6.3 | 16, 17, 17 | 10.6, 11.2, 11.5 |
| | New, trusted clocks | 1.09, 1.26, 1.20 | 3.2, 4.7, 3.8 | 3.7, 8.1, 5.8 | 15, 18, 17 | 10.9, 11.7, 11.6 |
| | New, the default | 5.4, 6.4, 5.9 | 12, 15, 15 | 54, 53, 23 | 15, 19, 19 | 12.5, 13.2, 12.9 |

| A million rows of 300 bytes, on one node | c7f69b5 | New |
| --- | --- | --- |
| `import` | 1.33, 1.41, 1.38 s | 1.47, 1.44, 1.45 s |
| `export > FILE` | 0.63, 0.71, 0.65 s | 0.91, 0.94, 0.90 s |

- With trusted clocks the fixes together cost about 3% more CPU. The default costs 15% more, and makes the median read 5 times as slow.
- A redirected export takes 40% longer, since it is [written in pieces](bugs/killed-export-looks-whole.md).
- A tenth of the peak on 4 nodes and a syncing MinIO showed nothing: it overloaded MinIO under both builds, and the median write took
  from 18 to 369 ms with the old and from 102 to 324 ms with the new. So the get that follows each create there is not measured.
- Also not measured: TLS, many idle connections, the time of a failover, and a run of full size or length.

## With the fixes to connections, blob sizes and narrow links

Commits d52d0aa and 33737ef ran in turn, three times each, on 32 cores of AMD EPYC with a directory and trusted clocks:
`varve bench harrowgate --nodes 4 --rows 1000000 --rate 0.25 --warm-up 10s --length 40s --checkpoint-interval 5s --retention 10s --scan-length 10s --node-threads 2`.
No answer was wrong. Waits are in ms.

| Build | Reads: p50 | p99 | p99.9 | Worst second | µs of a follower for each request | Held |
| --- | --- | --- | --- | --- | --- | --- |
| d52d0aa | 0.53, 0.52, 0.51 | 1.66, 1.57, 1.57 | 3.1, 2.4, 3.0 | 2.8, 1.9, 6.8 | 36.3, 34.9, 34.8 | 2 of 3 |
| 33737ef | 0.53, 0.52, 0.53 | 1.61, 1.63, 1.68 | 3.0, 3.5, 4.2 | 2.3, 5.9, 24.6 | 35.7, 35.3, 35.9 | 1 of 3 |

CPU and the usual waits are within the old build's range. The new build's worst seconds were worse. In each run that was not held, the generator
itself was 1 to 5 ms late in that second, so three runs do not tell whether the fixes are to blame.

## With bids, and a lease that can be given up

Commits 64de7b3 and 79d2c62 ran in turn, three times each, on the same kind of machine:
`varve bench harrowgate --nodes 4 --rows 1000000 --documents 2000 --rate 0.25 --length 15s --warm-up 3s --scan-length 15s --checkpoint-interval 5s --retention 10s`.
No answer was wrong.

| Build | Reads: p50 | p99 | p99.9 | Worst second | µs of a follower for each request | Held |
| --- | --- | --- | --- | --- | --- | --- |
| 64de7b3 | 0.53, 0.54, 0.54 | 1.76, 1.82, 1.84 | 2.4, 2.6, 3.1 | 1.8, 2.0, 2.8 | 42.7, 44.4, 44.4 | 3 of 3 |
| 79d2c62 | 0.54, 0.55, 0.54 | 1.87, 2.69, 1.81 | 3.0, 41, 2.6 | 2.1, 45, 2.1 | 44.7, 44.8, 43.6 | 2 of 3 |

CPU time rose by 0.5% at the median. In the second that was not held, the generator itself was 7 ms late. A directory has no bids.

On a syncing MinIO on the same machine, 64de7b3 and 4a2cada ran with `--nodes 3 --rows 100000 --documents 200 --rate 0.02 --connections 100`, and otherwise the same.
Nothing failed, and no answer was wrong. Neither build held the limit on waits.

| Build | Reads: p99 | Worst second | Writes: p50 | Writes: p99 | Gets, in thousands |
| --- | --- | --- | --- | --- | --- |
| 64de7b3 | 7.2, 8.0, 9.6 | 13, 40, 41 | 10.4, 10.8, 11.0 | 25, 26, 45 | 37, 36, 36 |
| 4a2cada | 6.1, 7.0, 7.4 | 25, 14, 29 | 9.6, 11.1, 11.8 | 22, 26, 27 | 43, 41, 41 |

The look for a bid adds about 15% to the gets, and nothing that three runs can show to the waits.
