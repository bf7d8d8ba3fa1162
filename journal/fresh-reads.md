# Fresh reads in one round trip

## The problem

With default settings no second of the peak was within its limit. Reads of the past had a median of 0.9 ms, and `LATEST` 3.0. A follower's
proof took six steps in a row:

1. Its probe waited for a packet, and packets left 0.75 ms apart.
2. It queued for the leader's protocol thread, which also judged writes, and encrypted each record 15 times.
3. The leader replied, and then began a look, which crossed to a worker and back.
4. A second message said that the gate had been open.
5. That waited for the follower's pause between batches to end.
6. The replies left after the next batch of requests had been read.

## The roofline

Without a clock, evidence must leave the follower after the read has come, and return. So one round trip and one look are the least. On this
machine a send and a receive take about 7 µs ([the floor](floor.md#the-roofline)), and waking a sleeping core perhaps 30 to 50.

| A `LATEST` read on a follower, in ms | The least | Before | Now |
| --- | --- | --- | --- |
| The generator, the wait for a batch, and the replies, as on the floor | 0.73 | 0.73 | 0.73 |
| Varve's own work in a batch, as for a read of the past | 0.15 | 0.2 | 0.15 |
| The proof: two sends, two wake-ups and a `stat` | 0.12 | 2.1 | 0.6 |
| In all | 1.0 | 3.0 | 1.5 |

A follower makes about 2,300 batches a second, so 15 of them ask 35,000 questions. At 15 to 20 µs each, that is over half of one thread, whoever
answers them. It is why they need a thread of their own, and why they still queue there.

## The designs

| Design | Verdict |
| --- | --- |
| **A link and a thread for proofs** | Built. The follower asks, and the leader notes its slot, looks, and answers once. |
| The follower looks at the gate beside its probe | On paper. The leader's look is shared by all, and adds only its own time. On a distant store this would save one round trip in 20 ms, and make 15 times the requests. |
| The follower asks only the store, whether the next slot is empty | On paper. At the peak a record is nearly always there and not yet confirmed, so reads would wait for the disk's syncs. |
| Answer at once if no unapplied record touches the key | On paper, as [before](latest-reads.md). The reply's timestamp must cover all keys, and to know the records is to have the proof. |
| A link for each serving thread | On paper. It saves a hop inside a follower, and multiplies the leader's packets by the threads. |
| Push records before they are confirmed, and let the answer confirm them | Not built. Making pushes four times smaller, or fewer, did not speed reads up (below), so they are not the wait. |

The link replaced three things: the second message, the queues of unproved replies at both ends, and the side link that had been opened only when probes
were late. A question carries the time at which it was sent, and the answer returns that, so the follower keeps no queue. Probes remain as a heartbeat. They
measure the queue behind the writes, which proofs must now avoid.

The leader's thread for proofs takes its slot from the View. That is safe because the View is published before a record is pushed or acknowledged (F8).
`model/reads.pml` fails without that rule. The order of slot and look was already the model's.

## Measurements

An idle virtual machine with 32 AMD EPYC cores carried 16 nodes and the generator, with a directory store and data that fitted in the caches.

```
varve bench harrowgate --warm-up 2s --checkpoint-interval 5s --retention 10s --scan-length 15s --rows 1000000 --documents 2000 --length 6s
```

The variants ran in turn, three times. Waits are in ms. During a run with a star, the host withheld 0.3 to 6 cores. No answer was wrong, and nothing failed.
[This patch](patches/proof-pause-trials.patch), on cbd13df1, has the switches, except that for parked reads.

| | Reads: p50 | p99 in the median second | In the worst | Writes: p50 | A follower's µs a request | The leader's cores |
| --- | --- | --- | --- | --- | --- | --- |
| The floor, for 2 s | 0.75, 0.73, 0.94\* | 1.2, 1.2, 4.1\* | 1.2, 1.2, 4.1\* | 0.8, 0.8, 1.0\* | 14.2, 13.4, 17.2\* | 0.4 |
| Before (b1409e69) | 3.46, 2.65, 2.75\* | 10.8, 4.9, 7.6\* | 21, 24, 35\* | 7.9, 6.0, 6.4\* | 28.6, 27.2, 27.6\* | 2.0 |
| Before, with trusted clocks and so lulls | 1.17, 1.10, 4.86\* | 4.5, 4.2, 16\* | 4.7, 4.6, 28\* | 9.1, 8.8, 24\* | 26.3, 25.5, 30.9\* | 1.6 |
| The link, the thread and the quick look (cbd13df1) | 1.92, 1.79, 1.94\* | 3.3, 3.1, 5.9\* | 33, 26, 32\* | 6.3, 5.4, 6.4\* | 32.5, 30.0, 31.8\* | 2.4 to 2.5 |

Each of these adds one thing to the last row.

| | Reads: p50 | p99 in the median second | In the worst | Writes: p50 | A follower's µs a request | The leader's cores |
| --- | --- | --- | --- | --- | --- | --- |
| **An answer ends the pause** | 1.41, 1.52, 1.31 | 2.8, 3.1, 2.8 | 35, 37, 30 | 5.8, 5.5, 5.4 | 32.6, 30.6, 30.9 | 2.6 |
| The same with timers, an early question, and writes 0.3 ms apart | 1.41, 1.39, 2.08\* | 2.9, 2.6, 11\* | 45, 13, 35\* | 5.4, 5.4, 9.9\* | 33.3, 32.7, 34.6\* | 2.5 to 2.7 |
| **Parked reads go before new requests** | 1.57, 1.63\*, 4.80\* | 2.8, 3.6\*, 16\* | 34, 38\*, 29\* | 5.6, 5.6\*, 16\* | 29.2, 30.0\*, 32.7\* | 2.0 to 2.4 |
| A pause of 0.25 ms, not 0.4 | 1.50, 1.46, 1.49\* | 2.8, 2.8, 3.1\* | 21, 19, 19\* | 5.5, 5.4, 5.4\* | 33.6, 32.3, 32.4\* | 2.5 to 2.7 |
| Writes 0.3 ms apart, not 0.75 | 1.84, 1.79, 7.68\* | 3.0, 2.9, 28\* | 30, 36, 65\* | 5.5, 5.5, 25\* | 31.0, 29.9, 34.1\* | 2.0 to 2.5 |
| Compressed records | 1.82, 1.81, 4.48\* | 2.8, 3.0, 17\* | 38, 27, 28\* | 5.6, 5.5, 15\* | 32.1, 31.3, 34.0\* | 2.0 to 2.4 |
| `--fan-out 4` | 1.82, 1.87, 2.46\* | 2.9, 3.5, 12\* | 30, 44, 39\* | 5.8, 6.0, 10\* | 30.8, 31.7, 34.3\* | 2.4 to 2.5 |

## The worst second

Every variant still had one second of 13 to 45 ms, in `LATEST` reads alone, and trusted clocks had none. So it was in the look. An earlier trace had blamed the
`futimens` by which a look read the store's clock. That call was gone, and the stall was not.

What both versions of the look did was open a file. When a process with threads outgrows its table of descriptors, Linux doubles the table, and each
call that needs a descriptor waits for an RCU grace period. A node keeps blobs open, so it passes 512 and 1,024 in its first seconds of load. A program
that only opens `/` again and again waited 27, 44, 31 and 34 ms at descriptors 256, 512, 1,024 and 2,048, on a busy machine. A node now has
[the table grown as it starts](bugs/descriptor-table-stalls.md).

## With that fixed

The same runs at 2e708bf9, on another host, which withheld 0.1 to 2.8 cores (last column). That commit also forwards writes at once, spaces records four times closer,
and compresses them. So compare these rows only with each other.

| | Reads: p50 | p99 | In the worst second | Writes: p50 | A follower's µs a request | Cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| **As kept** | 1.81, 1.49, 1.53 | 6.7, 4.2, 5.3 | 9.2, 5.5, 7.4 | 6.5, 4.6, 5.0 | 35.9, 35.7, 35.4 | 1.6, 0.5, 0.9 |
| An answer does not end the pause | 1.95, 1.89, 2.00 | 4.2, 3.7, 4.9 | 4.9, 4.2, 6.4 | 4.9, 4.4, 5.1 | 34.6, 34.5, 35.0 | 0.6, 0.1, 0.7 |
| The old look, on a worker and with its touch | 2.27, 1.71, 1.87 | 8.3, 4.1, 4.2 | 10.6, 5.2, 4.5 | 6.9, 4.4, 5.1 | 35.2, 35.9, 36.0 | 2.2, 0.1, 0.6 |
| `--trust-clock`, so no look for reads | 2.11, 1.31, 1.23 | 10.2, 3.4, 2.6 | 14.6, 4.4, 3.2 | 7.6, 4.2, 4.0 | 35.1, 35.0, 34.4 | 2.8, 0.3, 0.1 |

The stall has gone, and the tail now follows the host's theft. Ending the pause gains 0.4 ms at the median for about 1 µs a request, and these runs cannot show what it does to
the tail. The quick look gains 0.2 to 0.3 ms, and a third of a core on the leader.

| Where the time goes, from 4 s of `perf` | Cores | Shares of the thread |
| --- | --- | --- |
| A follower's serving thread | 0.88 | `send` 37%, `recv` 7%, polling and pausing 6%, reads' searches and replies 13%, parsing and starting requests 6%, records 5%, zstd 4%, OpenSSL 3%, handling proofs 1% |
| The leader's thread for proofs | 0.90 | `send` 50%, OpenSSL 13%, `recv` 6%, looks 7%, publishing Views 2% |
| The leader's protocol thread | 0.86 | Not examined |

So a proof costs little in Varve's own code. It costs two packets, each of which wakes a core of a virtual machine. The thread for proofs is nearly full, and that queue is most of what
a proof now waits for.

A follower's CPU time is 2.5 times the floor's, where the target is 1.6, and on large data it is now the limit. Most of the rise is in packets between nodes. The next things to weigh,
on large data and by the p99, are `ProofTuning::spacing_per_follower` and the spacing of records. Neither was tuned.

## A distant store, and Valkey

A read waits for the next question, the next look, and then one look. With four looks in the time of one, the second wait was an eighth of a get. There are now 16, which costs
four times the requests ([sizing](sizing.md#requests-and-the-bill)). These runs had a tenth of the peak, 200,000 rows and disk caches, and lasted 5 s.

| | `LATEST`: p50 | p99 | Reads of the past: p50 | p99 |
| --- | --- | --- | --- | --- |
| `--store-delay 20ms` | 23.0, 22.8, 23.0 | 108, 30, 108 | 1.0, 0.8, 1.0 | 86, 11, 85 |
| And `--store-tail 200ms`, one run | 14.2 | 35 | 0.7 | 4.0 |

That is 1.15 gets, or 1.10 beyond what a read of the past takes. All reads' median [was 25](cost-of-sealed-epochs.md), and is 22.5 to 22.8. The two long tails reach reads of the past too, and were not traced.
With a long tail the median is under one get, since any later look that is quick answers for a slow one.

`bench/compare` now gives Varve its defaults. With 500,000 rows, 1,024 connections and runs of 2 s, `LATEST` reads with 7% writes ran at 324, 325 and 373 thousand a second, and Valkey's
at 222, 279 and 305. That is 1.2 to 1.5 times, where the target is 2. It was not profiled.

## Lulls

Lulls are deleted. [This patch](patches/lulls-and-probes.patch), on cbd13df1, brings them back with the old probes.

They did still win in two figures: 0.3 ms of the reads' median, and about 5 µs of a follower's CPU time for each request. But they lost in the figure that
counts, the p99 (4.2 to 4.5 against 2.8 to 3.1). They added 3.5 ms to every write, and they worked only with trusted clocks. They also reached into the log's writer,
the sequencer and the handover.

## Wrong guesses

- That a proof which was back in time would cost one pause. It cost about 1 ms, or two and a half. Ending the pause won back less than half of that.
- That reads mostly waited for the record which the answer named, behind 15 pushes.
- That the touch of a folder caused the worst second.
- That one round trip in place of two messages would be cheaper. Followers ask nearly twice as often as they probed, and spend 3 µs more on a request.

## In detail, at commit dd5d5e05

### Current reads

`LATEST` needs a View that is known to hold every write acknowledged before the request arrived. A clock can
stop with its machine, so by default that takes evidence from after the arrival, which all waiting reads share.

```
follower    read arrives ── question ─────────────────────────────── answer: slot 7 ── serves, once it has applied 7
leader                               └─ notes slot 7 ── look: open ─┘
```

Questions have a connection of their own, and a thread of their own on the leader. So they wait behind no write, record
or client. All questions that are waiting share a look, and up to 16 looks overlap. One at the store begins no sooner than 3 ms after the last, unless that has ended.

| Read | Evidence | The read waits for |
| --- | --- | --- |
| Any, on the leader | A look that finds the gate open | One request to the store |
| Any, on a follower | The leader's newest slot, and then such a look | That, and a round trip. If the slot's record is held up for 0.75 s, the follower takes it from the store. |
| `RECENT` or an age, on a follower that gets no answer | The end of the log in the store | The leader's next record. If it died with one unconfirmed, a lease. |

A node whose clock is known to count a freeze needs less. As a leader it holds a lease, which
takes the look's place. In either role it serves `RECENT` and ages by evidence up to 5 s old. Deputies take the look's place with no clock.

#### Previews

A fresh read must wait for every confirmed record, and a large one takes milliseconds to push and apply. So a record of 64 KiB or more goes to the followers just *before* the leader confirms it (F14).
They add its rows in slices between their reads, and show none of them until the leader releases it. Its writes wait for the slowest follower, for at most 40 ms, and `varve_late_previews` counts the times that was not enough.
Only a follower that has had a fresh read in the last 2 s, and that the leader feeds itself, gets previews.
