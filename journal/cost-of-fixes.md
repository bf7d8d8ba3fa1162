# What the fixes of 0.2.0 cost in speed

Commits c7f69b5 and 9831bf6 ran in turn, three times each, on an idle 32-core machine. [Performance](../docs/performance.md#without-a-trusted-clock)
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
- Not measured: the fixes after that commit, TLS, many idle connections, `import`, and a run of full size or length.
