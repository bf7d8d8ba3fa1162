# Previews, and longer batches

## The problem

With the store 25 ms away, the reads' p99 at the peak was 20 ms, against a limit of 5, and size hardly mattered. Nobody had traced what a read waited for.

A [trial build](patches/read-waits-trace.patch) kept a histogram of each step, for each second and node. The runs had 16 nodes at the peak, on a virtual machine with 32 cores and nothing else.
They had 2.5 million rows, 1,250 documents, 64 MiB of memory cache and 160 of disk, so that ranges had owners as they do at full size. Each lasted 10 s and had a pickup. Waits are in ms, and no answer was wrong.

| Before, in two runs | p50 | p99 |
| --- | --- | --- |
| A serving thread leaves its sockets unread, weighted by time | 0.47, 0.47 | 6.3, 5.3 |
| A proof's round trip | 1.1, 1.1 | 5.3, 5.3 |
| **A fresh read waits for its View** | 1.9, 1.9 | **15, 13** |
| A record is unsealed and applied, in one turn | 1.3, 1.3 | 3.2, 2.7 |
| The search, with any fetch | 0.10, 0.08 | 2.2, 1.9 |
| The replies of one turn are sent | 0.04, 0.04 | 0.9, 0.8 |
| The generator is late to send | | 5.0, 3.6 |

So the tail is the wait for a View, and the proof is only a third of that. The rest is records. A proof names the leader's newest slot, so from the moment that the leader shows a record, every fresh read
waits until it has been encrypted 15 times, sent, decompressed and applied. A record holds 660 rows, and one slow request to the store releases several at once.

## The designs

| Design | Verdict |
| --- | --- |
| Apply a record in slices | On paper. Three quarters of reads need all of it. |
| Release a burst one record at a time | On paper. One record still takes about 3 ms to reach the last follower's View, 38 times a second. |
| Answer at once if no waiting record has the key | On paper. The hottest keys are in every record. |
| Push a record when it is sealed, and add its rows then | On paper. Rows that a later leader left out would have to be taken out of ingest again, under its readers. |
| The same, but only decompress and decode early | On paper. It leaves most of the work, and the bursts. |
| **Push it once it has passed the gate, and confirm it when the followers have added its rows** | Built |

Rows above a View's timestamp are already invisible, and a record that has passed the gate is in every later leader's log. So nothing is ever undone. To the leader's own protocol the wait looks like a slower look, and a follower
still shows a record only on a message sent after the leader's View had it. `model/log.pml` and `model/reads.pml` already have both conditions, and were not changed. The simulator previews records of all sizes.

A follower asks for previews in its probes, and only while it has fresh reads. So a bulk load waits for nobody, and no node of 0.4.0 is sent one. The leader waits for answers and not for a fixed time, which would have had to suit every machine.

**The first version starved.** It staged two slices of 48 rows in each turn of the serving thread. On a slow host, turns took milliseconds, and 28 records of 38 a second ran out of their 20 ms.
Now the protocol may go on for a quarter of the time that the serving thread has just taken, and has 40 ms. Under 2 a second then ran out.

## Longer batches

| Thread | Before | Now | Why |
| --- | --- | --- | --- |
| Serving | Pauses for up to 0.4 ms | Up to 0.8 | Each batch costs two sleeps, and a proof |
| Sharing | Never paused at the peak, since each link is seldom busy | 0.6 to 0.8 ms, once 20 links are busy | A fetch from a peer took three wake-ups, and about 150 µs of CPU time |

## What each change gains

These are single runs of the trial build, far, in the setting above, all within seven minutes on one machine. The host took under 0.2 of a core, except in the run with a star, where it took 0.8. None was held.
"The nodes' p99" runs from reading a request to queueing its reply. The trial's longer pause also made posts and timers wait, which was not kept.

| | The nodes' p99 | Reads' p99 | In the last three seconds | The worst second | The generator's lateness | Writes' p50 | A follower's sharing, in cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 15, 13 | 28, 20 | 16 to 23, 15 to 18 | 60, 24 | 5.0, 3.6 | 143, 141 | 0.24 + 0.25, 0.24 + 0.24 |
| Previews | 7.5, 7.5 | 22, 22 | 9 to 10, 12 to 13 | 36, 65 | 5.2, 5.5 | 148, 150 | 0.25 + 0.25, 0.26 + 0.25 |
| Previews, and the serving thread's pause | 13 | 26 | 10 to 16 | 283 | 4.4 | 152 | 0.24 + 0.24 |
| Both pauses, with no previews | 13 | 21 | 12 to 13 | 42 | 2.5 | 141 | 0.21 + 0.15 |
| All three\* | 11 | 22 | 14 to 25 | 92 | 2.8 | 156 | 0.21 + 0.16 |
| All three, rarer proofs, and a generator's tick of 0.4 ms | 8.9 | 17 | 8 to 10 | 141 | 2.0 | 150 | 0.21 + 0.15 |

So previews halve the nodes' own tail, for 7 ms more on a write. The sharing thread's pause saves an eighth of its time and over a third of its waiting for a core, and the generator is late half as long. The serving thread's pause does nothing far, where its turns are long anyway.
Near, it took a follower's serving thread from 0.83 of a core to 0.75, and its questions from 1,670 a second to 1,030.

**The whole runs' p99 hides that, since pickups decide it.** Every worst second above had a pickup, or followed one. In the worst of them one node alone stalled, with reads that waited as long as the store takes. These disks are very small, and the stall was not traced.
The worst seconds were longer with previews than without, and these runs cannot show whether that is chance.

## Before and after

497ee029 and 73913198 ran in turn on 32 cores, with default settings, three times each. **Only the first pair says anything:** from the other four runs the host took 11 to 14 cores, all were void, and far both builds failed requests. No answer was wrong in any.

```
varve bench harrowgate --seed 11 --checkpoint-interval 15s --scan-length 11s --rows 2000000 --documents 2000 --warm-up 3s --length 14s
varve bench harrowgate --seed 11 --checkpoint-interval 15s --scan-length 11s --rows 4000000 --documents 2000 --warm-up 10s --length 16s \
  --store s3://b/r --store-round-trip 25ms --cache-memory 128MiB --cache-disk 256MiB    # with the blob server, as in docs/performance.md
```

| | Far: before | After | Near: before | After |
| --- | --- | --- | --- | --- |
| Verdict | Not held | Not held | Void | Void |
| Cores that the host took | 0.19 | 0.03 | 0.03 | 0.02 |
| Reads: p50 | 3.1 | 3.0 | 1.5 | 1.6 |
| p99 | 17.4 | 11.8 | 4.3 | 3.1 |
| p99.9 | 27 | 20 | 8.6 | 5.7 |
| The worst second | 21.8 | 17.9 | 7.9 | 4.2 |
| Writes: p50, p99 | 141, 231 | 143, 231 | 5.4, 10.9 | 5.2, 10.5 |
| A follower's µs a request | 45.2 | 44.3 | 35.3 | 31.6 |
| Reads' p99 in the two void pairs | Failed, failed | 9,700, failed | 176, 164 | 139, 176 |

The near runs were too short to hold a pickup. With 88 and 200 connections to one follower, each waiting for its `LATEST` read, the quiet pair served 76,000 and 88,000 a second before, and 68,000 and 86,000 after.
So the longer pause may cost such clients a tenth. In the two void pairs it was 10 and 16% quicker with 88, and 3 and 9% slower with 200.

## Pipelined reads

Short headers are now parsed in place, and replies are copied less often as they grow. **No gain was shown, and a million a second was not reached.** The only quiet runs gave 478,000 before and 480,000 after,
but they read `RECENT` at a follower, and so waited for proofs. A profile of one node is flat: the kernel has 35%, searching 15, parsing 7, the figures for `INFO` 5, and no function of Varve's over 4.2%.

## What is left

The far peak is not held, and a follower's request still takes 3.3 times the floor's 13.6 µs, or 2.3 times near.

| What stands in the way | Seen |
| --- | --- |
| The machine is full | Five cores of 32 are idle, while threads wait for a core for about ten. Serving threads run 0.74 of the time, and the generator's ten threads about 0.7. |
| A follower's profile is flat | On three nodes at the peak's rate for each: sending 23%, searching 8, riding 8, beginning writes 5, pausing 5, receiving 5, reading the disk cache 3.5 and polling 3. |
| Fetches from peers take 3.4 cores | Nearly a third are the leader's own reads, and most of the rest are probably the conditions of writes. Routing those would remove them. |
| Proofs take 0.7 of a core on the leader | Their round trip is 1.1 ms far, against 0.4 near, and its p99 is 3.8 |
| Pickups | Above |

## Wrong guesses

- That documents and scans hold up the serving thread. The replies of a turn take under 1 ms at the p99.
- That short slices for the serving threads would help. The one quiet run with them had a p99 of 61, though it had no twin, and its previews starved.
