# One budget for background work

## The problem

Three findings had one root: nothing decided how fast background work should go, or which kind should go next.

- In an hour of the main job, 47% of the seconds with over 150 MB/s of disk writes missed the reads' limit, against 8% of those under 50.
  Flushes and compactions wrote to a directory at the disk's full speed. Only S3 was [paced](pacing.md).
- The median second's p99 was 6.7 ms with a pickup and 3.8 without.
- At 3 TB, the order of work was fixed: merges, then drains of blobs, then purges. One pass of draining took 30 to 80 minutes, and no dead row was purged
  meanwhile. On a 30 ms store repacking read 242 blobs a second, where the peak makes 250.

The roofline is the mean. The peak needs 35 MB/s of tables, and up to 20 of repacked blobs, so no second need write more than about 55.
A pickup has 8 ms of work for each node, which is nothing if it does not all come at once.

## What hurts the reads

[A patch](patches/worst-second-trace.patch) logs when each slow read was due, and the start and end of each piece of background work. It gives the share
of reads that were slow *during* each kind of work. The runs are of 16 nodes with default settings at the peak, for 44 s, on an idle 32-core virtual machine.
The store was a directory of 10 million rows and 20,000 documents, which had first been overwritten until purges were due. Each node had 256 MiB of cache.

The same binary ran with the pacing, the stagger and the janitor's slices off and on, in turn. **Only the last pair of three was free of the host's noise.**

| Off, then on | Cores that the host took | Reads' p99, ms | p99.9 | Worst second | Seconds within 5 ms |
| --- | --- | --- | --- | --- | --- |
| First pair | 2.3, 4.5 | 35, 33 | 62, 53 | 78, 51 | 2%, 5% |
| Second | 6.8, 2.7 | 33, 20 | 51, 30 | 69, 32 | 0%, 14% |
| **Third** | 0.01, 0.02 | 4.6, 4.0 | 10.1, 6.9 | 12.9, 6.2 | 82%, 93% |

No answer was wrong. The third pair's trace gives each change's gain by itself, as nearly as work that overlaps allows. One percent is the limit.

| Reads over 5 ms during | Before | After | The change |
| --- | --- | --- | --- |
| Nothing | 0.15% | 0.16% | |
| A flush | 1.8%, for 0.9 s | 0.25%, for 4.7 s | The budget |
| A step of compaction | 2.2%, for 2 s | 0.44%, for 6 s | The budget |
| A node's warming of a checkpoint | 23% | 1.7% | Followers begin at different moments |
| The 300 ms after a prune | 4.3% | 1.2% | The same |
| A turn of the janitor of over 3 ms | 3.0%, 424 turns | 1.9%, 136 turns | It checks 512 open files at a time |
| Deleting the log | 1.0% | 1.1% | None |

So **the cost of a pickup is not on the serving threads.** Swapping the View takes under 0.1 ms, and freeing a generation 0.6 ms on another thread.
Warming takes 8 ms, on the flush thread, which gives way to all others. But 16 nodes did it in the same 21 ms, on a machine with about ten idle cores.
Serving threads are about 80% busy at the peak, so anything that slows one for tens of milliseconds makes a queue. The likely way is a shared physical core.
The same work in slices of a millisecond makes none.

An earlier pair, on older code, paced only the writes to the disk. Reads of the past over 3 ms fell from 5.3% to 1.0%, but the unpaced run lost half a core to the host.
The paced run's worst moments were its pickups, and the starts of flushes: with three uploads in flight, a whole flush was still *built* at full speed.
So a job now also rests between its turns.

## The design

Each of four kinds of work claims a rate, and the budget is their sum. The flushes' claim follows the clients' writes. A merge's, a purge's or a drain's
grows with the logarithm of the bytes that it has left. Those three take turns a step at a time, and each is owed time in proportion to its claim.
So one function sets both the rate and the shares. `Budget` has no I/O, and `peak_model` runs the real one.

| For the rate | Verdict |
| --- | --- |
| Grow with the time that compaction has run, as before on S3 | By calculation it saw-tooths from 23 to 70 MB/s, and a long drain would raise it without end. Removed. |
| Backlog over a fixed time | On paper: one merge of 2.7 GB doubles the rate, and a drain of 90 GB makes it 300 MB/s |
| A slow controller that seeks a duty of 75% | On paper: the most even, but it takes minutes to follow a change, and cannot give shares |
| **The logarithm of each backlog** | Built |

| For the turns | Verdict |
| --- | --- |
| Whichever is furthest over its limit | On paper: a drain that is ten times over keeps purges waiting until they are too |
| Several compactions at once | Not needed. Their edits would have to commute, and one at a time has room to spare. |
| **Time owed, by claim** | Built. Time and not bytes, since a drain mostly waits for gets. |

A purge or a drain may now come between the steps of a merge, and the property test draws the chore at random. A pass over mostly dead blobs is bounded, as one over small blobs is.
Repacking asks for 64 values at once, not 16, and a slow one holds up no other. Planning and building a manifest left the protocol thread.

## In the model

Minutes 15 to 60 of the peak. Before, compaction wrote at 125 MB/s, which stood for a directory. A real one takes 600 MB/s or more.

| Documents | | Written for each byte flushed | Busiest second, MB/s | Tables over live rows, most | Runs, mean and most | Runs that a read tests | Steps an hour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | Before | 4.93 | The disk's | 1.34 | 6.1, 10 | 3.5 | 350 |
| | Now | 4.94 | 90 | 1.35 | 8.0, 14 | 4.3 | 325 |
| 40 million | Before | 4.93 | The disk's | 1.33 | 6.1, 10 | 3.4 | 565 |
| | Now | 4.77 | 92 | 1.35 | 8.4, 14 | 4.3 | 515 |

**The price is two more runs,** since a merge now takes longer. A point read tests 0.9 more hash indexes, and a scan merges two more cursors. It also leaves
only two runs to spare before flushes wait, where there were six.

I looked for less writing too, with 20,000 documents over minutes 15 to 105. None of these was taken.

| | Written | Busiest second | Runs that a read tests | Tables | Steps an hour |
| --- | --- | --- | --- | --- | --- |
| **As built** | 4.93 | 90 | 4.29 | 534 | 329 |
| Claims half as large again | 4.90 | 108 | 4.09 | 525 | 335 |
| Tables of 16 MiB | 4.71 | 75 | 4.25 | 1,001 | 361 |
| Tables of 8 MiB | 4.62 | 83 | 4.24 | 1,947 | 412 |
| Steps of 1 GiB | 4.75 | 89 | 4.39 | 509 | 255 |
| Merge at a growth of 5, with 10 runs | 4.58 | 77 | 4.73 | 538 | 317 |
| At 6.5, with 12 | 4.40 | 88 | 5.31 | 567 | 298 |

Each buys 4 to 11% with twice the tables, twice a step's room, or slower reads. Tables of 16 MiB are the one to try first.

## Other checks

All of these ran on a machine with two to four times more work than cores.

- **Loads have no limit, and showed no loss.** Three million rows on three nodes took 22.8, 15.8 and 16.1 s with the pacing off, and 17.4 and 16.3 s with it on.
- **A narrow link was not compared.** One run of `bench/narrow_link.py --seconds 60`, with eight nodes, had the leader send up to 55 MB in a second, and its queue's p99 passed
  5 ms in every second. While compaction has work, the budget is about 40 MB/s, where the old rate began at 23. So a link of 60 MB/s may now queue sooner. The manual's figures for it were removed.
- **[The run of 3 TB](three-terabytes.md) gave no verdict.** The budget had no limit there, and the compaction thread waited for a core. No run has timed repacking with 64 gets at once.

## Wrong guesses

- That freeing 256 MiB of ingest, or the misses of hot keys after it, made a pickup dear. Both are small.
- That fewer checkpoints were the cure. The worst second needs each to be cheap, and then their number does not matter. There are still about 600 to 750 an hour.
- That pacing the writes would pace the building.
- That a lower priority makes work harmless. It keeps a thread off a busy core, but not off that core's twin.

## What is left

- The worst second was 6.2 ms, so **the peak is still not held.** Eight of the ten worst moments had a sweep, a long turn of the janitor, or a pickup in them.
- [A patch](patches/spread-deletes.patch) spreads a directory's deletes over up to 5 s. It is the next thing to time, and is not in because it has not been.
- A directory lists the log by examining every file, which holds a core for 25 ms.
- Followers still warm index blocks that point reads never use.
- A table's end depends on how many compressors ran, through the estimate of its size. To rebuild a job from its recipe, that must be in the recipe, with the chore and the room.

## In detail, at commit dd5d5e05

### The budget

Tables, manifests and repacked blobs share a disk or a link with the log and with clients. So the leader writes them in small
pieces, at one even rate for all. Backups and restores are not paced.

The rate is the sum of four claims. Flushes go first. Merges, purges and drains of blobs take turns, a step at a time, in proportion to
their claims, so none starves another. One whose step fails pauses while the others go on. `INFO` gives the rate, each backlog, and in `varve_budget_set_by` one of these words.

| Word | The claim |
| --- | --- |
| `flushes` | 1.25 times the rate at which ingest fills or large values arrive, and at least 16 MiB a second |
| `merges`, `purges`, `drains` | With a backlog of *B*, that times 0.4 log₂(2 + *B* / 256 MiB) |

| Word | The rate has no limit while | If that lasts |
| --- | --- | --- |
| `ingest` | Ingest is over 576 MiB | Flushes limit the writers |
| `runs` | There are 16 runs | Merges limit the flushes |
| `room` | The store is full, or commits wait for the reserve | [Free the store](full-store.md#a-full-store) |
| `interval` | A flush has taken half the checkpoint interval | |
| `load` | Ingest or large values arrive at over 64 MiB a second | |
| `checkpoint` | A `CHECKPOINT` waits | |
| `index` | An index is being built | |

It rises steeply as `ingest`, `runs` or `interval` comes near. Jobs build tables only a little faster than they may write them, so their reads and CPU time are even too.

On S3, uploads also slow by 30% when for 50 ms every create of the log takes over twice the quickest plus 30 ms (and over 100 ms, while the rate has
no limit). A store whose times scatter is allowed up to 100 ms more. They keep 4 MiB a second plus twice the log's rate. If `varve_store_upload_backoffs` rises steadily, the leader's link or the store is too slow for the load.
