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
