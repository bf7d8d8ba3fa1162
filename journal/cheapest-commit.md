# The cheapest commit that the store allows

## The problem

On a store 25 ms away a write took 127 ms with no deadline, and the log stopped at about 35,000 writes a second. On 16 machines it moved at 18 records a second, and a third of the writes were refused.

## A record's requests

| Step | With latches | On Amazon's path | Needed by |
| --- | --- | --- | --- |
| 1 | The record | The record, and the id | L3, O4 |
| 2 | The mark, the id, an earlier record, and the claim | The claim, the door, and an earlier record | L12, O4, L3 |
| 3 | The gate's latch | | L12 |

That is six requests or five. Three and two are in a row, so at 25 ms each the roofline is 75 ms or 50. The claim used to be asked for in step 3, and on Amazon's path step 2 waited for the id, and for two looks at the last applied record.

**With a tail, that roofline is out of reach.** If a request's p99 is four times its median, the slowest of three takes 1.6 medians. A record also waits for every record before it.
A model of just those waits, with today's hedging, gave these medians in ms, and requests a second.

| Time between records, ms | 4 | 8 | 12 | 16 | 20 | 26 |
| --- | --- | --- | --- | --- | --- | --- |
| Latches, claim in step 3 | 127, 1,528 | 118, 764 | 115, 509 | 114, 382 | 115, 306 | 115, 235 |
| The same, with no look behind an unmarked record | 133, 1,106 | 122, 591 | 118, 414 | 116, 323 | 115, 267 | 116, 213 |
| And the claim in step 2 | 126, 1,119 | 115, 603 | 111, 425 | 109, 332 | 108, 274 | 109, 218 |
| Amazon's path | 97, 1,273 | 89, 637 | 86, 424 | 85, 318 | 86, 255 | 88, 196 |
| The same, with every request sent twice | 56, 1,892 | 54, 1,069 | 54, 762 | 56, 592 | 58, 484 | 61, 379 |

I had expected more records to mean a shorter wait. They mean a longer one, since each adds a chance of a slow request in front. So on S3 records start 25 ms apart, or one at a time if a create is quicker than that.

## Options

| Option | Verdict |
| --- | --- |
| Sixteen creates in flight, not four | Kept. The flight window still starts at four batches, so a narrow link sees what it did. Marks are made on demand, from 9 up to 33. |
| Free a place as soon as its record is stored, in any order | Not built. With 16 places and 25 ms between records, only full records can use them up. |
| Records of 2 MiB | 79,000 writes a second against 71,000, in single runs that were short of CPU. Not kept: a stall would release twice the followers' backlog at once. |
| Go on behind a slow record while the store answers others | Kept, for up to four times the old patience. A leader that hears nothing stops as soon as before. |
| Ask for the claim beside the mark | Kept. `latches.pml` with `BY_CLAIM` holds. |
| Drop the claim where there is a latch | No. A node that takes the same store for Amazon's only claims, and releases differ on how they tell. |
| On Amazon's path, look as soon as the record is stored | Kept |
| A blob's create reads the id, but does not look at the log | Kept. The record that points to the blob does. |
| No look behind an unmarked record | The model saves a tenth of the requests. Not built. |
| One mark for several records | On paper: it must be chosen before they are sent, so they are one larger record. |
| Put the record's bytes in its mark, and write both at once | On paper: two requests in a row. But a crash can then destroy the mark and lose the record together, and no end could be proved. |
| Ask for the door beside the record | On paper: 5 ms. A leader that was paused between the two would miss a lost claim. |
| [Send the log's requests twice](patches/requests-sent-twice.patch) | Reads alone: 106 ms and 81 on Amazon's path, for 55% more requests. Records too: 66 on Amazon's path, at twice the bill for creates. `blob_server` draws each wait afresh, which flatters this. Not kept. |

## The store's tail is no queue

Uploads backed off whenever every create in 50 ms was late, and such a period holds about two. Now a create is also allowed six times the median difference between successive creates, up to 100 ms.
A queue moves all creates together, so it adds little to that. These are ten runs of 60 s in virtual time, with a 50 MB/s link, 40 records a second and a p99 of four medians.

| The store's median | Uploads that need 25 MB/s get | Their backoffs a second | The longest queue behind urgent uploads, ms |
| --- | --- | --- | --- |
| 30 ms, before | 21.1 | 1.24 | 225 |
| 30 ms, now | 24.9 | 0.05 | 325 |
| 60 ms, before | 5.0 | 5.89 | 265 |
| 60 ms, now | 24.3 | 0.35 | 395 |
| 30 ms, twelve differences, on top of the urgent allowance | 25.0 | 0.01 | 725 |

The price is a longer queue on a link that really is full. The first version, in the last row, came too near the lease.

## What a steadier log uncovered

Two scenarios of elections failed, though no step of an election had changed.

- Uneven pushes used to make followers poll the store, and so learn of new roots. Without that, a candidate spent two more requests on roots. A follower now searches after each pickup, until it has that checkpoint's root.
- A poll that was overtaken by a push went on to look into a second, stale miss. It now stops.

A follower's first poll after a push also asks for all the records that the leader had unconfirmed, where it took three polls to get there.

## Results

Four nodes with two deputies ran a tenth of the peak for 12 s, on eight cores with their store and the generator: `varve bench harrowgate --nodes 4 --rows 50000 --documents 200 --rate 0.1 --deputies 2 --cache-disk 1GiB`.
Writes carried `MAXTS`. The far store was `blob_server --delay-ms 25 --tail 4`. The builds ran in turn, and each cell has every run. **The host withheld 0.5 to 3.7 cores on average, so trust the counts more than the waits.** No request failed, and no answer was wrong.

| | Before, 6fc77b8b | After, 56ee93bf | Target |
| --- | --- | --- | --- |
| Far, with latches: a write's p50, ms | 156, 152, 125 | 126, 116, 122 | 100, missed |
| Its p99 | 291, 260, 221 | 238, 199, 211 | |
| All nodes' requests a second | 525, 481, 465 | 471, 451, 455 | 400, missed |
| Far, on Amazon's path: p50 | 143, 129, 111 | 100, 92, 95 | 65, missed |
| Its p99 | 266, 221, 209 | 174, 170, 176 | |
| Requests a second | 481, 475, 429 | 417, 404, 405 | 400, missed |
| MinIO on the same cores: p50 | 90, 79, 37 | 33, 23, 33 | 12, missed |
| Requests a second | 932, 1,008, 1,846 | 875, 1,074, 822 | |
| Far: from a kill of an idle leader to the next write, the median of four | 1,140, 1,270, 970 | 1,075, 967, 1,068 | 600, missed |
| `PUT`s a second, of 100,000 offered for 8 s to three nodes on a 30 ms store | 33,000 | 96,000, 68,000 | 100,000, missed |

In the other runs of the last row, the generator began before its nodes listened. Records of 2 MiB gave 90,000 and 95,000, so their size is not what limits it now. What does was not traced.

About 40 of those requests a second build the reserve, and 60 are for documents.

### Each change by itself

These are the new build with one change undone. They ran beside other runs, on the same busy host.

| Undone | A write's p50, ms | Requests a second |
| --- | --- | --- |
| None | 126, 116, 122 | 471, 451, 455 |
| The claim beside the mark | 170, 137, 128 | 541, 459, 474 |
| Going on behind a slow record | 164, 130, 133 | 543, 457, 460 |
| Sixteen in flight | 130, 143, 122 | 451, 446, 411 |
| The spacing | 170, 129, 122 | 565, 524, 557 |
| The spacing, on MinIO | 45, 79, 41 | 1,696, 1,105, 1,910 |

In one pair of runs on a busier machine, looking before the id is read took Amazon's path from 105 ms to 89. Sparing blobs the look at the log saved 45 requests a second.

### What is left

A failover with latches is about 30 requests in a row, by reading: 4 to find the end, 14 to claim, prove and win a round, 3 for the first record, 6 for a follower to find it and prove its store, and 3 for the write. At a mean of 30 ms,
600 ms allows 20. That needs another election, with latches and a round prepared before the leader dies.

Reusing libcurl's handles was not tried.
