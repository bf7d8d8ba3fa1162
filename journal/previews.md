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
