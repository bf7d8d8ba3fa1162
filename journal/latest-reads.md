# `LATEST` on followers: probes, read leases or lulls

## The problem

Three quarters of the main job's reads are `LATEST`, and 15 of its 16 nodes are followers. A follower may
answer one only when it knows that it has applied every write that was acknowledged before the read
arrived. At first it always asked the leader, with one probe for all the reads that were waiting.

That costs each read a round trip, and the leader about 20,000 packets a second each way. They kept its
protocol thread 60% busy at a tenth of the peak. Between machines a probe took twice the bare round trip,
because of the queue at the leader.

## The options

| | Probes | Read leases | Lulls |
| --- | --- | --- | --- |
| A `LATEST` read waits for | The next probe, and its round trip | Nothing, unless a record is applied and not yet released | Nothing, unless one lull has ended and the next is not yet heard of |
| A write waits for | The store | The store, and then every leaseholder | The store, and then the end of the lull |
| Messages for each follower | Up to 1,300 probes and replies a second | 67 of those, and two more for each record | 100 of those, and a lull in the records' packet |
| One slow follower holds up | Its own reads | Every write, and many reads, for up to 60 ms | Its own reads |
| Code | `journal/patches/latest-reads-probes.patch`, on e36e185 | `journal/patches/latest-reads-leases.patch`, on 7107831 | `src/cluster/leading/lulls.cc` and `prober.cc` |

**Read leases:**

- A probe's reply grants a read lease of 60 ms, which the follower renews every 15 ms.
- Followers acknowledge each record. The leader releases a record once every leaseholder has applied it,
  or that holder's lease has run out.
- Verdicts and all reads stop at the released timestamp.
- A handover waits out the read leases.

The simulator found two holes in their first version.

| Hole | Seeds that failed |
| --- | --- |
| `RECENT` showed unreleased timestamps, so a later `LATEST` went backwards | 13 of 300 |
| The horizon could pass the released timestamp | 8 of 400 |

**Lulls** turn the lease around. The leader does not wait until followers have a record. It tells them
beforehand that no record will be confirmed for 4 ms, and keeps to that by its own clock. So nothing comes
back up, a lull can pass through [relays](replication.md), and a slow follower slows nobody (W7).

One more option was rejected on paper: to send the keys of the records in flight ahead of the store's
create, so that reads of other keys need not wait. A reply's timestamp must cover every acknowledged write,
not only those of its key.

## Why a lull is as safe as a probe

A probe shows that nothing after slot s was confirmed before the probe was sent. A lull shows the same up
to its end. No node applies an unconfirmed record (L1), so it is enough that nobody confirms one.

1. The leader confirms nothing during a lull, and the records that it writes meanwhile say so.
2. A fence would confirm records. But a lull ends within the lease, which a candidate waits out (F2).
3. A handover cancels that wait, so it is not written during a lull.
4. The follower must not overestimate the end. Each reply carries the leader's clock, which was read after
   the probe was sent. The follower counts from that sending, and takes off the 5% that F2 allows for drift.

These are rule F8. `model/check` finds no hole in it, and a counterexample without any one of the four. Three
planted bugs break 1, 3 and 4. The simulator catches the first and the last, but 1,000 seeds missed the
handover, so a scenario catches that. In 20,000 fresh seeds none failed, and 12,206 had lulls. The fault run
passes, also with a build in which one probe starts lulls.

The assumption about clocks is the one that the lease already made, but more rests on it. Before, a clock
that stood still did harm only if the leader changed. Now a follower whose clock stops while its machine is
frozen can give a stale answer for up to 4 ms after it thaws. Read leases share that weakness.

## On separate machines

16 machines of 4 cores, MinIO, and a million rows. Waits are in milliseconds. At the peak the machines were
saturated, and runs differed widely.

| At 7107831 | Probes | Read leases |
| --- | --- | --- |
| A fifth of the peak, three runs each: `LATEST` p50 | 5.4, 6.1, 5.5 | 4.3, 5.7, 4.2 |
| `LATEST` p99 | 22, 26, 21 | 19, 18, 27 |
| The worst second | 33, 56, 30 | 26, 38, 623 |
| Write p50 | 14.5, 15.9, 14.4 | 17.7, 20.5, 21.4 |
| A follower paused for 0.5 s in every 2: the others' `LATEST` p99, write p99 | 13, 26 | 22, 67 |
| The peak: `LATEST` p50, p99 | 22, 94 | 44, 242 |
| The peak: write p50, p99 | 41, 150 | 133, 549 |

| At 1c08235, in runs of 12 s | Probes | **Lulls of 4 ms** | Of 8 ms | Of 8 ms, and writes sent every 2 ms |
| --- | --- | --- | --- | --- |
| A fifth of the peak: `LATEST` p50, p99 | 4.7, 14.8 | 2.5, 9.6 | 2.0, 11.5 | 1.9, 9.2 |
| Write p50 | 12.6 | 13.0 | 16.6 | 16.6 |
| The leader's packets out, a second | 23,000 | 12,000 | 11,000 | 11,000 |
| The peak, the better of two runs: `LATEST` p50, p99 | 34, 219 | 17, 85 | 18, 100 | 15, 95 |
| Write p50 | 58 | 42 | 48 | 44 |

Reads of the past, which need no leader, had a p50 of 1.7 and a p99 of 6 at a fifth of the peak.

## On one machine

16 nodes on 12 cores of a busy machine, at a tenth of the peak, with 50,000 rows, in alternating runs of 6 s.
Leases ran at 7107831, and the others at a83c76d. The tails are noisy, and the generator fell behind in
some runs of probes and one of lulls.

| Three runs each | Probes | Read leases | Lulls |
| --- | --- | --- | --- |
| `LATEST` p50 | 2.0, 2.4, 2.0 | 0.9, 0.9, 0.8 | 0.8, 1.3, 0.6 |
| `LATEST` p99 | 26, 35, 16 | 11, 13, 11 | 8.7, 116, 3.3 |
| Write p50 | 4.2, 4.7, 4.2 | 3.8, 3.8, 3.6 | 7.7, 8.6, 7.5 |
| The leader's protocol thread, in cores | 0.62 to 0.65 | 0.53 to 0.57 | 0.26 to 0.32 |
| Its packets a second, in + out | 41,000 | 32,000 | 11,000 |
| All followers, in cores | 5.7 to 6.1 | 4.1 to 4.4 | 3.5 to 4.1 |
| Two runs with a follower paused for 1 s: the others' `LATEST` p99 | 4.0, 7.5 | 5.3, 7.8 | 3.3, 3.0 |
| Their longest write | 49, 38 | 67, 53 | 49, 39 |

With three nodes, and `redis-benchmark` reading one key over 16 connections to each follower, `LATEST` ran
at 62, 74 and 89% of `RECENT`'s rate with probes. With lulls it ran at 101, 107 and 125%, which is the same
rate within this machine's noise.

## The choice

**Lulls, with probes when reads are few.** They beat probes on reads and on the leader's load everywhere.
The price is on writes: 0.4 ms between machines, where the store is slower than a lull, and 3 to 4 ms on one
machine, where it is faster. The main job allows a write 50 ms, and a read 5.

A follower that is far from the leader hears of each lull only after it has ended. It then waits about a
round trip, as with probes.

## Wrong guesses

- Leases were first compared on loopback alone, where they won: a `LATEST` p99 of 5 to 10 ms against 31 to
  50. But every run of probes was void, no follower was paused, and the network took no time. Between
  machines the wait for the slowest of 15 followers costs more than the probes did.
- A lull was expected to cost a write half its length. With a fast store it costs nearly all of it, most
  likely because the next record is sealed just as one lull ends, and then waits out the next.
- Longer lulls were expected to suit a slow network. They bought 0.5 ms of a read for 3.6 ms of a write.
- Any 1,000 probes a second used to start lulls. One client that polled then doubled every lone write's
  wait, so the probes must now come from several followers.
- Every probe was assumed to get a reply, or to be cleared by the next that did. But a leader whose lease has lapsed
  answers only the newest, and a follower with 16 unanswered replaced its newest every 100 ms. With a longer round
  trip no reply ever matched again, and that node stayed `LAGGING` on a healthy link. A review found it. Any reply
  now clears the probes before it.
