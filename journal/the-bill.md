# The bill

## The problem

The manual's [earlier bill](sizing.md#requests-and-the-bill) of $9,300 a month was calculated, and left out machines and traffic between zones. With those, a calculation for 0.4.0 came to $31,000 to $40,000,
since nodes ignored zones. They now have [owners and relays in each zone](owners.md), and nothing had counted what that saves.

## The counts

`bench/billed.py` runs 16 nodes in three zones under the main job's peak, on `blob_server` with a delay of 25 ms. The nodes are told that it is Amazon's, since other servers get [more requests](latches.md).
The server counts requests. The kernel counts the bytes on each link between nodes, and 52 are added for each packet's headers. Clients' traffic is not counted.

This is **one run,** at commit b32ed074, on a virtual machine of 32 cores. It had 10 million rows, 200,000 documents that are mostly zeros, and 2 GiB of disk cache a node, so ranges had owners.
Each mode was counted for 60 s, one after the other, and the new cluster for 10 s. None of 79 million answers was wrong, and no read or write of a row failed. The generator was late, so the run's waits are void, but it sent its full rates.

| A second | Idle | `durability store` | `durability deputies` |
| --- | --- | --- | --- |
| Creates | 5.0 | 283 | 256 |
| Of documents, the log and tables | 0, 4, 0 | 232, 40, 9 | 230, 14, 10 |
| Listings | 2.2 | 3.2 | 2.8 |
| Gets | 22 | 1,900 | 1,752 |
| Of documents, tables and the store's id | 0, 0, 22 | 1,243, 344, 307 | 1,151, 317, 279 |
| Looks | 58 | 226 | 121 |
| MB to the store, of which tables | 0 | 39, 15 | 39, 15 |
| MB from the store | 0 | 135 | 129 |
| MB between nodes of one zone | 0.05 | 136 | 141 |
| **MB between zones** | 0.07 | **21** | **54** |

## The price

A month is 730 hours, in `us-east-1`, at list prices. S3 takes $5 for a million creates or listings, $0.40 for a million gets or looks, and $0.023 for a GiB. Deletes are free, as are bytes to and from S3 within the region, unless they pass a NAT gateway.
A GiB between zones costs $0.02. An m6id.xlarge, with 4 cores, 16 GiB and a local disk, is taken to cost $0.237 an hour, which is from memory.

| Dollars a month | Idle | `store` | `deputies` |
| --- | --- | --- | --- |
| 16 machines | 2,768 | 2,768 | 2,768 |
| Creates and listings | 95 | 3,766 | 3,394 |
| Gets and looks | 84 | 2,235 | 1,969 |
| 4.5 TB stored (extrapolated) | 96 | 96 | 96 |
| Between zones | 3 | 1,042 | 2,651 |
| **As counted** | **3,000** | **9,900** | **10,900** |
| If no document is cached: 3,500 gets a second, and 250 for repacking | | + 2,635 | + 2,732 |
| If tables are written at the [3 TB run's](sizing.md#the-3-tb) 37 MB a second, with requests in proportion | | + 704 | + 681 |
| **With both** | | **13,200** | **14,300** |

The run had a quarter of the rows and few documents, of which the caches held about two thirds of those read. So the last row is the safer one for 3 TB. Little but the log, forwarded writes and proofs should cross zones, and those do not grow with the data.
Backups are left out. Clients that ignore zones would add about $16,000, by calculation.

## The managed services

These are calculated for the same mix, and none was run. DynamoDB's prices and MemoryDB's for writes are from quoted price lists. The others are from memory, and the numbers of nodes are guesses.
Only DynamoDB's price includes linearizable reads. The others' replicas may be stale. MemoryDB and Aurora commit in a few milliseconds, as Varve does at best with `durability deputies`, and the services' prices include running them.

| Service | Basis | Dollars a month |
| --- | --- | --- |
| DynamoDB, on demand | 361,000 read and 43,500 write units a second, at $0.125 and $0.625 a million | 191,000 |
| DynamoDB, provisioned exactly | $0.00013 and $0.00065 for a unit and hour | 56,000 |
| MemoryDB | Eight tiered r6gd.8xlarge at $6.50 an hour, and $0.04 for a GiB written | 41,000 |
| Aurora, I/O-Optimized | One r7g.16xlarge and 15 r7g.2xlarge, at $33 an hour in all | 25,000 |
| MemoryDB for rows, and S3 for documents | Six r7g.2xlarge at $0.86 an hour. No commit spans both. | 12,000 |

So Varve costs about half of Aurora, and about as much as the last.

## What would lower it

- Nearly every document is an object of its own, which costs $3,000. One uploader in each zone, batching for 50 ms, would save about three quarters of that.
- `durability deputies` sends 33 MB a second more between zones, which costs $1,600. Which messages those are was not measured.
- Each create comes with a get of the store's id, which costs $300.
