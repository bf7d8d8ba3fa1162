# Where a write waits on a far store

## The problem

At the peak, on a store 25 ms away, writes with `durability deputies` had a p50 of 35 to 46 ms and a p99 of up to 1 s, and the panel confirmed only about 150 batches a second.
The suspects were the one disk that all seats and caches share, the leader's protocol thread, and flow control. By default a write took 140 ms, and a failover 1 s.

## The trace

[A trial build](patches/write-trace-far.patch) stamps one write in 16, by the machine's one clock, and switches between variants every 5 or 7 s within one run, three times round.
Sixteen nodes ran the peak on a 32-core virtual machine, with 5 million rows, 192 MiB of memory cache and 384 of disk cache each, and `blob_server --delay-ms 25 --tail 4`.
There were two such runs, A and B. The host withheld 0.1 to 0.7 cores. No request failed, and no answer was wrong. **A third, with 40 million rows, outlasted its time limit, and its trace was lost.**

Each cell is the p50 and the p99 in ms, from when a node has parsed the write until it has the verdict. "Over" is the larger p99 of several steps. The first column was timed with relays. The last is one slice of 3 s, with vouches 0.4 ms apart.

| Stage | By default, in A | `durability deputies`, in B | The same, at a tenth, on 4 nodes and 5 cores |
| --- | --- | --- | --- |
| Looking up its conditions | 0.02, 30 | 0.02, 13 | 0.01, 0.03 |
| Behind an earlier write of its connection | 0, 19 | 0, 0 | 0, 0 |
| To the leader | 2.3, over 15 | 0.55, over 6 | 0.08, over 0.7 |
| The vouch before its verdict (M1) | 2.1, 21 | 3.5, 15 | 0.54, 1.8 |
| Until its batch is sealed | 13, 26 | 0.1, 1.4 | 0.16, 0.7 |
| Sealing the record | 2.1, 7.3 | | |
| The record | 31, 90 | | |
| Its mark | 29, 100 | | |
| The gate, and the other looks | 34, 87 | | |
| Behind an earlier record | 0, 69 | | |
| The hop to the proofs' thread, and the leader's own seat | | 1.3, over 4.7 | 0.66, over 3.8 |
| The deputies' seats, beyond that | | 0.7, 4.2 | 0.28, 1.6 |
| The hop back, the push, and the follower's applying | 7.4, 29 | 1.7, over 8 | 0.2, over 0.7 |
| **All** | **142, 227** | **10.4, 38** | **2.4, 6.2** |

**It was not the disk.** A seat's sync took 0.6 ms, and 12 at the most. With no sync at all, the median write gained 2 ms of 12. Nor did flow control hold writes back.
The leader's protocol and proofs threads each ran or waited for a core about 85% of the time, so every hop between them waits out a turn. The vouch is two hops and a round trip,
and a write that arrives during one waits for the next. So verdicts come in lumps, one for each vouch, and that is what sets the number of batches. The longer the pushes take, the fewer there are.

These runs do not show what caused the p99 of 1 s. Those clusters began with empty caches, and 70% of writes look a row up. In the lost run at full size, the writes' p99 was 117 to 650 ms in each of the first 30 s after the load.

## Each change

All are from run A, and each row pools three slices. The reads' p99 is that of a slice's median second. The first rows follow a change back from the default mode, which may count against them.

| | Writes: p50, p99 | Reads: p99, in each slice | Batches a second | MB/s pushed and relayed | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before: each batch is pushed, and again in its record | 19, 132 | 40, 104, 123 | 253 | 303 | |
| **The record is pushed abridged** | 15, 91 | 34, 96, 57 | 386 | 244 | Kept |
| **And batches are compressed** | 12.5, 54 | 42, 54, 46 | 418 | 61 | Kept. Each row below adds one change to this. |
| Seats do not sync | 10.2, 88 | 36, 34, 36 | 368 | 61 | Only to measure |
| Seats write with `O_DIRECT` | 11.5, 43 | 38, 44, 44 | 406 | 61 | A write and its sync take 0.56 ms for 0.62, and not every file system allows it. |
| Batches 2 ms apart, not 1 | 12.0, 55 | 37, 55, 45 | 335 | 60 | No gain shown |
| 4 ms apart | 12.2, 48 | 46, 45, 32 | 288 | 59 | The protocol thread ran as long. |
| Vouches 0.4 ms apart, not 0.1 | 13.2, 67 | 40, 54, 58 | 372 | 60 | It saves 0.12 of a core on all nodes, and no wait. |
| A follower's questions 1 ms apart, not 0.3 | 14.7, 415 | 39, 85, 54 | 351 | 59 | It saves 0.03. One slice met a stall. |

In run B, direct writes and wider spacings together gave writes 10.0 and 26 ms against 10.4 and 38, and reads 20, 19 and 32 against 24, 22 and 33. That is small, and run A did not repeat it, so none was kept.

- **An abridged record** keeps only its last batch's time and checkpoint. A follower uses it only if it has applied that batch, and so all that was left out. It skipped those batches before too, but only after it had expanded and decoded
  up to 1 MiB on its serving thread. Any other follower treats the record as withheld. The backlog keeps whole records, and one with part of a split batch is pushed whole. No model changed, since the same batches are applied.
  To have followers rebuild the record from its batches would need no fallback, but would keep the decoding.
- **Relays after a stall.** In run A, eleven followers went behind relays about a minute in, on loopback, and stayed there. Half of the followers reporting slow probes counts as a full link, and a stall of the machine has that effect too.
  With 16 idle nodes, a pause of the leader for 170 ms did it. Relays that only probes have called for now last 3 s, unless probes queue again without them. To give every narrowing that trial cost a link that really was full a stall of 250 ms,
  which a scenario forbids. The gain at the peak was not timed by itself.
- **Writing the disk cache's units out at once,** so that no burst of writeback meets the seats, was on throughout run A. The disk then took 90 to 250 MB/s, where B's took 55, probably since most units are evicted before the kernel writes them. A's reads were
  slower than B's even before it had relays. Short time slices for the seat's thread, also on in A, saved nothing.

**The leader's cores were not cut.** The protocol thread runs 0.6 of a core and the proofs' 0.7, with about 3,200 vouches and 12,000 questions a second. In a profile on a crowded machine, half of the first is the kernel, and a seventh compression.
No function of Varve's own has 2% by itself. What is left is to send fewer messages, and each spacing above only moved the wait.

## The designs against each other

**This comparison is weak.** Three rounds on a quiet machine outlasted their time limit, and their figures were lost. What follows is one run of each, on four cores that other work overloaded by different amounts.
Trust the counts of requests, and read each wait against the read of the past beside it, which takes 0.65 ms on a quiet machine. No request failed, and no answer was wrong.

Four nodes ran a tenth of the peak for 11 s. The quick store is [a trial](patches/quick-store-for-the-log.patch), whose script runs all ten: `blob_server` gives the log, epochs, latches and id a median of 2 ms, with the same tail. No node was changed.

| Design | Deadline | Writes: p50, p99 | `LATEST`: p50, p99 | A read of the past: p50 | Requests a second |
| --- | --- | --- | --- | --- | --- |
| The store alone | `MAXTS` | 168, 274 | 38, 63 | 4.5 | 1,054 |
| | `NOTAFTER` | 172, 270 | 39, 69 | 4.7 | 1,064 |
| Deputies | `MAXTS` | 150, 244 | 20, 69 | 19 | 506 |
| | `NOTAFTER` | 190, 315 | 48, 152 | 12 | 993 |
| `durability deputies` | `MAXTS` | 79, 184 | 57, 164 | 42 | 261 |
| | `NOTAFTER` | 59, 139 | 40, 81 | 6.7 | 872 |
| A quick store for the log | `MAXTS` | 52, 129 | 29, 93 | 20 | 1,709 |
| | `NOTAFTER` | 52, 152 | 29, 115 | 20 | 1,724 |
| That, with deputies | `MAXTS` | 38, 117 | 18, 91 | 17 | 1,001 |
| | `NOTAFTER` | 46, 195 | 25, 141 | 15 | 1,774 |
| The same, once on five cores of its own | `MAXTS` | 16, 28 | 1.9, 5.8 | 1.0 | 1,183 |

On a quiet machine, [earlier runs](durable-panel.md#results) gave writes a p50 of 115 ms with deputies, and 3.0 with `durability deputies`. So the quick store, at 16, lies between them, with the most requests of all.
`NOTAFTER` takes away all that deputies gain: fresh reads wait for the store again, and the requests double or treble. The quick store is the only design that shortens that wait.
The choice stands: deputies by default, and `durability deputies` for quick writes. The quick store stays unbuilt, since the customer must supply it and its loss loses writes.

## Targets that are missed

- **2 ms with `durability deputies`.** The client's own two trips take 0.65 ms, the vouch 0.5, and the seats 0.9. The sync cannot stand for the vouch: `deadlines.pml` with `-DMAXTS -DWITHOUT=W8_ASKS_THE_TIME` fails, and a verdict that a seat holds cannot be taken back.
  Overlapping vouches showed no gain in one short run.
- **100 ms by default.** In a run of 30 s on four nodes, the medians were 12 ms for the record to be sealed, 26 for the record, 25 for its mark, and 33 for the last of four looks. The tails of those make 116. The peak adds 13 ms in the nodes' own threads, and 10 in the store's client and server.
  Only [sending requests twice](cheapest-commit.md#options) shortens the rest, and that would take the requests further from their own target.
- **150 requests a second.** Nothing was changed. Records 200 ms apart would about reach it, and double what the loss of all three disks takes.
- **12 ms on a local MinIO** was not measured again.
- **600 ms from a kill to the next write.** With every request at 25 ms, a failover took 730 ms, or 28 requests in a row. The store's tail makes each step about 37 ms, so the target allows 16.

| Requests in a row | For |
| --- | --- |
| 3 | A look at the end of the log, and then the ballot |
| 3 | Another look, while the ballot's answers came. This is now spared. |
| 2 | The claim, and the id |
| 4 | The gate, the door, the new latches and the round's entry |
| 5 | The round |
| 2 | The start, and its look |
| 6 | The first record, until a follower has found it and ended its look |
| 3 | The write |

A candidate now waits up to one request for its ballot's answers. In `bench/failover.py kill --far --nodes 4`, the medians of three runs of 11 failovers went from 961, 990 and 1,037 ms to 848, 879 and 911, on a busy machine.
To [dial the new leader during the look that finds it](patches/dial-during-a-look.patch) should save two more. With it the medians were 791, 914 and 924, and two scenarios failed, so it was not kept. One showed four claims where one is allowed,
after a knock landed just before held writes were released. The other was not traced.
