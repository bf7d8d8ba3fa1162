# Where a write's time goes

At the peak, with default settings, a write's median wait was 6.2 ms, and the target is 3.5. It is now **4.0 to 4.2, which misses**. A log of pre-written segments
reached 3.1 to 3.5 in a trial, and was not built.

Waits are in ms and stages in µs. Unless a section says otherwise, runs were on an idle 32-core virtual machine with 16 nodes, the generator and a
directory on ext4 with no journal. They had the main job's rates on a million rows for 7 or 8 s, all in memory. Each cell has three runs, in order. In a run
with a star, the host withheld 0.2 to 1.6 cores. [The patch](patches/write-trace-and-segments.patch) has the trace, the variants and the scripts. Every figure is from that build, whose switches were then made permanent.

## The roofline

| Step | Least, µs | Basis |
| --- | --- | --- |
| The generator, and the client's two trips | 800 | [The floor](floor.md) |
| To the leader and back, and two hops between threads | 400 | Measured on four lightly loaded nodes |
| Two syncs: the bytes, and then the name | 550 | A lone create of 12 KB, on a disk with no other creates |
| Half of the pushes, which one thread sends in turn | 200 | 15 sends of about 25 µs, estimated |
| The wait for a record | 200 | That thread can push at most about 2,500 a second |
| **All** | **2,150** | |

## The trace

Every process stamped one write in eight and every record, by the machine's one clock. These are medians of one typical run each, so they do not add up.

| Stage | At first | With looks inline and probes on their own link | Now |
| --- | --- | --- | --- |
| The follower reads it, and looks up its conditions | 180 | 190 | 187 |
| To the leader | 714 | 470 | 120 |
| The wait for a record | 1,055 | 1,278 | 456 |
| Sealing, and the hop to a store thread | 119 | 87 | 156 |
| Opening a file | 55 | 51 | 70 |
| Writing and syncing it | 697 | 684 | 556 |
| Renaming it, and syncing the folder | 367 | 369 | 338 |
| The hop back | 219 | 90 | 120 |
| The look | 329 | 3 | 2 |
| Applying, pushing, and the follower's applying | 877 | 837 | 563 |
| From the follower's reading to its verdict | 5,119 | 4,068 | 2,945 |
| As the generator saw it | 6,270 | 5,310 | 4,060 |

The middle column is the work on fresh reads, which helped writes as a side effect.

## Each change, added to those above it

| | Writes: p50 | p99 | Reads: p50 | Records a second | The leader's cores | A follower's µs for a request |
| --- | --- | --- | --- | --- | --- | --- |
| The middle column: records 2 ms apart, or 4 with one in flight | 9.1\*, 5.3, 5.6 | 26\*, 8.8, 9.9 | 2.2\*, 1.79, 1.79 | 243\*, 394, 383 | 2.40\*, 2.39, 2.38 | 33.4\*, 29.2, 29.3 |
| Records 1 and 2 ms apart | 7.6\*, 5.3, 5.4 | 25\*, 10, 8.8 | 2.2\*, 1.81, 1.81 | 352\*, 424, 421 | 2.69\*, 2.41, 2.46 | 35.4\*, 30.0, 29.4 |
| Followers forward at once | 5.7, 4.8, 5.6 | 14, 7.5, 14 | 1.85, 1.77, 1.84 | 361, 437, 394 | 2.53, 2.38, 2.52 | 30.8, 28.3, 30.9 |
| Records are compressed | 4.8, 4.6, 4.8 | 10, 7.6, 9.0 | 1.79, 1.74, 1.77 | 475, 499, 487 | 2.44, 2.40, 2.43 | 31.0, 29.9, 30.4 |
| **Records 0.5 and 1 ms apart** | **4.0, 4.2, 4.1** | 11, 12, 9.2 | 1.77, 1.82, 1.79 | 828, 823, 840 | 2.68, 2.72, 2.71 | 30.0, 31.6, 30.3 |
| Not kept: one direct, synced write into a segment | 3.1, 3.3, 3.5 | 5.8, 5.4, 10 | 1.76, 1.77, 1.77 | 950, 882, 818 | 2.50, 2.53, 2.55 | 29.3, 30.0, 30.3 |

So 1.3 ms of the median cost the leader 0.3 core, and a follower about 4% of its time. The p99 did not improve.

- **Forwarding.** A follower left 50 µs times the number of followers between its packets, to protect the leader from probes. Those have their own link now. The spacing
  allowed 20,000 packets a second, and the peak has only 25,000 writes. Removing it took 350 µs off that stage in all three runs, which the noise of the others hides above. It was not run with 64 nodes.
- **Compression.** Records on loopback were sent whole, to save the leader's time. That stopped being true when [links got TLS](peer-links.md): in a profile, encrypting was 25% of the protocol
  thread, and copying about 15% more. Compressing costs a record 70 to 140 µs, and takes 170 to 300 off its way back. zstd's level −3 gave 4.7 in all three runs, which is no better. By that
  profile it pays from about four followers on, so small clusters on loopback still do without. That point was not measured.
- **Spacing.** Halving it at first did nothing, since the pushes of one record took so long that the next was sealed only after them. Before the probes left that thread,
  0.5 and 1 ms gave 7.0\*, 6.1 and 6.3, against 6.3, 5.8 and 6.0 for 1 and 2: what the wait for a record lost, the hops through the busy thread gained. The order of the changes mattered.
  A store that takes 16 ms or more over a create gets as many records as before. A quicker one gets more, up to four for each create's time.

## The create

One thread made 400 files of 12 KB in each way in turn, on a busy machine. Opening took 650 µs there, as ext4 stepped over freshly deleted inodes, and is left out.

| | Write and sync | Rename, and sync the folder |
| --- | --- | --- |
| As it is | 368 | 185 |
| `fdatasync` | 366 | 186 |
| `O_DIRECT` | 311 | 186 |
| A spare file that was made and synced beforehand | 264 | 187 |
| Both of those | 192 | 185 |
| A spare that was written beforehand too | 119 | 186 |

At the peak, against 5.8, 5.6 and 6.0, `O_DIRECT` gave 6.1, 6.1 and 5.6, since a record must then be cut back to its size. Spare files gave 5.7, 5.1 and 5.3. About 200 µs of that
is theirs, and most of it is the sync of the temporary folder, which ext4 adds only when it has no journal. Varve refuses such a file system unless it is told to accept the risk. So spares would have helped
the benchmark and few users.

**Segments** save about 0.8 ms, and would meet the target. The trial only timed them: it wrote each record into a segment, and made the usual file with no sync. A real one needs a second format of the
log for directories alone, with its own recovery, collection and reserve. Worse, a power cut could then tear a record, so a damaged last record could no longer be told from one that was never confirmed.
Today that is reported. Naming a file before writing it, to overlap the two syncs, has the same flaw. We kept the promise and missed the target.

## A distant store

After [sealed epochs](cost-of-sealed-epochs.md) a write took 49 to 64 ms on a store 20 ms away, where its two requests need 40. With eight nodes at a tenth of the peak:

| | Writes: p50 | p99 |
| --- | --- | --- |
| No disk cache | 48.1, 48.1, 48.6 | 71, 83, 110 |
| With one | 46.6, 46.1, 46.6 | 62, 52, 145 |

The wait for a record is 2.7 ms, the real create under the delay 1.1, and the hops and the client 2. The first follows from four records in flight, each of which is billed on S3.
The runs that gave 64 had 16 nodes with no disk caches. A conditional write whose row is in no cache waits for a third request, and so do the writes behind it on its connection. That
probably moved the median. A run on a busy machine gave 69, while half its reads of the past missed the caches too. It was not isolated.

**With a long tail,** records are confirmed in order, so each waited for the slowest look of those before it. A look now answers for every record that was durable when it began, which the
model of epochs already assumed. These are single runs in virtual time, with 1,000 writes a second and no hedging. Requests had a median of 20 ms and a p99 of 100.

| | p50 | p99 | Records a second |
| --- | --- | --- | --- |
| Each record has its own look | 78 | 279 | 68 |
| **Looks are shared** | 63 | 215 | 75 |
| Also 16 records unconfirmed, not 8 | 62 | 274 | 77 |
| Also, records behind a slow one do not count as in flight | 63 | 190 | 86 |
| 16 in flight and 32 unconfirmed | 62 | 190 | 96 |

I had expected the limits to matter, since four creates and four looks just fill them. They [do not move the median](patches/more-records-in-flight.patch), so they stay.

## A wrong guess

The trace showed a look's touch of the temporary folder stalling for up to 35 ms, in the runs whose reads had a bad second. I blamed the folder's lock. The stall outlived the touch: it was the
kernel growing the table of descriptors inside `open`.
