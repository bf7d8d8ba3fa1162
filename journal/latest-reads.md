# `LATEST` on followers: probes or read leases

## The problem

Three quarters of the main job's reads are `LATEST`, and 15 of its 16 nodes are followers. A follower
may answer one only when it knows that it has applied every write that was acknowledged before the read
arrived. Varve learns that by a probe (`src/cluster/upstream.cc`): one question to the leader, shared by
all the reads that are waiting. So each such read waits for a round trip.

## The options

| | Probes | Read leases |
| --- | --- | --- |
| A `LATEST` read waits for | The next probe, and its round trip | Nothing, unless a record is applied and not yet released |
| A write waits for | The store | The store, and then every leaseholder |
| Messages | A probe and a reply for each batch of reads | The same every 15 ms, and two more small ones for each record and follower |
| One slow follower holds up | Its own reads | Every write, and every `LATEST` read that arrives while a record is unreleased, for up to 60 ms |

Read leases were built. `latest-reads-leases.patch` applies to commit 1c76d0f.

- A probe's reply grants a read lease of 60 ms, which the follower renews every 15 ms.
- Followers acknowledge each record. The leader releases a record once every leaseholder has applied it,
  or that holder's lease has run out.
- Verdicts and all reads stop at the released timestamp.
- A handover waits out the read leases.

A third option was rejected on paper: to send the keys of the records in flight ahead of the store's
create, so that reads of other keys need not wait. That fails because a reply's timestamp must cover
every acknowledged write, not only those of its key.

## What the simulator found

The first version of the leases had two holes.

| Hole | Seeds that failed |
| --- | --- |
| `RECENT` showed unreleased timestamps, so a later `LATEST` went backwards | 13 of 300 |
| The horizon could pass the released timestamp | 8 of 400 |

With both fixed, 1,000 seeds pass. The patch has not been through the scenarios or the fault run. A node
that hears no releases releases by the log's time, and that rule is only reasoned.

## The measurement

The prediction, made before measuring, was that leases would win on the median and lose on the worst second.

Probes (commit 8df55f4) and leases (the patch) ran in turn, three times each, on an otherwise idle 32-core
virtual machine that held all 16 nodes and the generator. The columns are in the order of the runs.

```
varve bench harrowgate --rows 500000 --documents 5000 --warm-up 4s --length 12s \
    --checkpoint-interval 5s --scan-length 12s
```

| At the peak; waits in ms | Probes 1 | Leases 1 | Probes 2 | Leases 2 | Probes 3 | Leases 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `LATEST` p50 | 4.48 | 1.85 | 3.49 | 1.97 | 2.85 | 1.29 |
| `LATEST` p99 | 31.49 | 10.49 | 50.17 | 10.24 | 32.26 | 5.31 |
| `LATEST` p99.9 | 53.25 | 20.73 | 84.99 | 17.41 | 62.46 | 13.31 |
| Past reads' p50 | 2.05 | 1.44 | 1.73 | 1.49 | 1.47 | 1.17 |
| Past reads' p99 | 16.89 | 9.34 | 18.69 | 7.81 | 16.89 | 3.90 |
| All reads' p99 in the worst second | 47.62 | 13.44 | 74.75 | 13.18 | 54.27 | 10.24 |
| Writes' p50 | 11.90 | 11.26 | 10.11 | 12.29 | 8.57 | 8.57 |
| Writes' p99 | 35.33 | 24.83 | 32.51 | 29.18 | 29.18 | 19.71 |
| Writes' p99.9 | 54.78 | 40.45 | 48.13 | 52.73 | 43.01 | 58.88 |
| The generator's own delay, p99 | 11.65 | 3.07 | 31.49 | 2.72 | 15.36 | 1.28 |
| Cores: the leader | 1.58 | 1.61 | 1.76 | 1.61 | 1.80 | 1.66 |
| Cores: all followers | 13.27 | 12.56 | 13.40 | 12.64 | 13.53 | 12.78 |
| Seconds that the cores waited for their host, summed | 48 | 27 | 16 | 30 | 7 | 2 |
| Verdict | void | not held | void | not held | void | not held |

Each run checked 6.9 million answers. None was wrong, and no request failed.

**Leases won.** Their worst run beat the probes' best on every figure for `LATEST`, on the worst second,
and on the followers' CPU. So the prediction was right about the median and wrong about the worst second.
Writes were mixed: with leases their p99 was lower in all three pairs, and their p99.9 higher in two.
Neither side held the peak.

The size of the win is uncertain. All three runs with probes are void, because the generator fell behind,
and its delay is part of every wait. Why it fell behind only with probes was not looked into. Probes have
also done much better on another such machine ([performance](../docs/performance.md)). No follower was
paused or slowed, so the case in which leases should lose was not measured.

## The choice

Varve still uses probes. Leases were not landed because they were not verified in time: they change when
a write may be acknowledged and when a new leader may start. Before they land, they need the scenarios,
the fault run, and this measurement with `--fault pause-follower`.
