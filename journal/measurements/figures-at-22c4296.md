# The main job's figures at commit 22c4296

These were the published figures until the read path was rebuilt. [holding-the-peak.md](../holding-the-peak.md) has what came next.

## Method

```
make
bench/main_job/run job faults hot-key connections curve     # 23 minutes
bench/main_job/run gain --baseline OLD/build/varve          # 4 minutes
```

The script runs `varve bench harrowgate` once for each figure. The first run loads the store, and the
others start new nodes on it. Each has 30 s of warm-up. **Each figure is from one run** at commit
22c4296, unless it says otherwise. Waits are in ms. No answer was wrong in any run.

At that commit, nodes had no [windows or shedding](../overload.md#mechanisms), which change what an overloaded run does.

At the peak, those changes cost no CPU that can be measured, but the worst second may be longer. These runs alternated,
with `job --rows 10000000 --documents 25000 --length 0.3`. None was held, and no request failed.

| In the order run | Before them (99e08e5) | With them (346d177) |
| --- | --- | --- |
| Reads: p99 | 4.35, 3.97, 4.48 | 4.42, 4.67, 4.03 |
| Reads: p99 in the worst second | 6.1, 7.2, 11 | 14, 8.1, 21 |
| Writes: p99 | 15, 14, 16 | 15, 15, 15 |
| The nodes' cores | 14.0, 13.8, 14.0 | 14.1, 14.4, 13.8 |

| | |
| --- | --- |
| Machine | A virtual one with 32 AMD EPYC cores and 126 GiB, which runs nothing else. Its host has other tenants. It carries all 16 nodes and the generator. |
| Memory | Written once beforehand, since a fresh virtual machine pays for each first touch |
| Nodes | One serving thread and 1 GiB of cache each, no disk cache, a 1 s lease |
| Store | A directory |
| Data | 40 million rows of about 600 bytes and 100,000 documents of about 75 KB, loaded in 143 s. The 29 GiB fit in the page cache. The nodes make about 180,000 gets a second in all. |

## The peak, for five minutes

| | A second | p50 | p99 | p99.9 | Longest |
| --- | --- | --- | --- | --- | --- |
| Reads of rows | 346,500 | 1.66 | 6.72 | 14 | 112 |
| Writes of rows | 24,750 | 9.09 | 19 | 36 | 163 |
| Documents | 3,750 | 1.79 | 14 | 26 | 240 |

| The reads' p99 in a second | Seconds | Median | Worst |
| --- | --- | --- | --- |
| With a pickup, after a flush or a step of compaction | 43 | 7.87 | 20 |
| Without | 257 | 5.25 | 35 |

Nothing failed, 238 million answers were checked, and 99.9% of writes committed. Both scans kept their
pace, and every node made at least 36 pickups. The nodes used 15.4 cores and the generator 7.8. A
follower used up to 1.5 GiB, and the leader 1.7. The waits include the generator's own delay, whose p99
was 1.2 ms.

## Waits against load

![The reads' p50 and p99 against load](latency-against-load.svg)

| Load, for 32 s | Verdict | Reads: p50 | p99 | Worst second | Writes: p99 | Cores: nodes + generator |
| --- | --- | --- | --- | --- | --- | --- |
| A quarter of the peak | Held | 0.60 | 2.72 | 4.35 | 15 | 6.9 + 2.4 |
| Half | Not held | 0.74 | 5.63 | 17 | 15 | 9.2 + 4.5 |
| Three quarters | Not held | 1.17 | 3.94 | 7.62 | 15 | 12.0 + 5.8 |
| The peak | Not held | 2.02 | 8.70 | 13 | 23 | 15.2 + 8.0 |
| 1.5 times | Not held | 7.36 | 48 | 91 | 365 | 17.7 + 9.9 |
| Twice | Void | 3,342 | Failed | Failed | Failed | 17.0 + 10.4 |

At twice the peak the machine is overloaded, and 5.4 million of 24 million requests failed. The figures
also depend on the host: when it withheld 4 to 7 cores, trials at the peak had a read p99 of 19 and 60 ms.
When it withheld about three, the median second's p99 was 35 to 39 ms with 10 million rows.

## Targets

The faults strike halfway through 10 s at the peak. Their waits are the longest on the other nodes, where
no request failed.

| Target | Result | Measured |
| --- | --- | --- |
| The peak held, with a read p99 of at most 2 ms | Missed | 6.7 ms, and 35 ms in the worst second |
| Twice the peak held | Missed | Overloaded. 1.5 times is served with no failure, but a scan loses its pace. |
| A pickup's second within 1.5 times the others | Missed | The median one is 1.5 times the median of the others, and the worst 3.8 times |
| Leader killed: writes and `LATEST` resume within the lease + 200 ms | Missed | 1,273 and 1,263 ms, which include clearing the backlog |
| Leader killed: reads of the past do not notice | Missed | Their p99 over the run was 10 ms, but the longest took 662 ms |
| A lease that gives under 0.55 s, with no false election in 20 minutes | Met | 0.52 s with `--lease 400ms`, at the peak with 1 million rows, at commit a77161e |
| `STEPDOWN`: no wait over 100 ms | Met | 55 ms |
| A follower killed; paused for 3 s | Met | 76 ms; 33 ms. Both runs are void, being too short to prune. |
| One key takes 30%: at least 70% of the usual rate | Met | The whole peak, with a read p99 of 6.3 ms |
| 20,000 reading connections: the same | Met | The whole peak, from two drivers, with a read p99 of 11 ms |

## The gain over `baseline`

`baseline`, which is commit 8fa2c4a, and 22c4296 ran in turn, three times each: the peak for 15 s, with 2 million rows
and a checkpoint every 10 s. Each used its own generator, so part of the gain is the generator's.

| In the order run | `baseline` | 22c4296 |
| --- | --- | --- |
| Verdict | Void, void, void | Held, held, not held |
| Reads: p50 | 242, 17, 13 | 1.17, 1.12, 1.10 |
| Reads: p99 | 2,081, 250, 154 | 3.71, 3.42, 3.36 |
| Reads: p99 in the worst second | 2,294, 324, 215 | 4.80, 4.22, 6.27 |
| Writes: p99 | 73, 63, 57 | 15, 14, 14 |
| The generator's own delay: p99 | 2,064, 233, 141 | 0.62, 0.48, 0.47 |
| The nodes' cores | 17.5, 17.9, 18.3 | 12.7, 12.4, 12.3 |

By medians, the nodes use 31% less CPU time and the reads' p99 is 73 times lower. Most of `baseline`'s
wait is its generator's delay on the fuller machine, which is what makes those runs void.
