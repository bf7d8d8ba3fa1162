# A review of the feed, expiry, counters and filters

This review is model-made, by a model that wrote none of the four. It ran real processes on a directory store, on four cores of a busy machine.
The features held under faults. The four bugs that it found all lie where one of them meets something else.

## Promises

| Feature | Promise |
| --- | --- |
| Feed | A page has every change in its span, by version and key, and splits no commit. `until` resumes at any node, and advances when idle. `WITHOLD` is the value before. Below the horizon it is `TOOOLD`. |
| Cursors | One holds the horizon through faults, until `cursor-retention`. After a restore it goes on exactly, or gets `TOOOLD`. |
| Expiry | A key is present before its deadline and absent from it on, for every node, scan, digest, filter and condition. A delete follows in the feed. Backups and exports keep it. Space comes back. |
| Counters | Adders do not conflict, a token adds once, and a value that is no integer refuses the commit. Overlapping transactions stay atomic. |
| Filters | A filtered scan is the plain scan, filtered as [the manual](../docs/commands.md#filters) says. |
| All | Names and replies are as documented. Bad arguments get `ERR`. Prefixes and roles hold. What 0.4.0 would misread waits for format 4. |

## Under faults

Writers sent pipelined commits of every op to random nodes, on about 340 keys, with values of up to 40 KB and lifetimes from 1 ms. They used redis-py's connections and the Python client.
Each commit had a token and a deadline, and one with no verdict was sent again until it was settled. The model of every key came from those records alone. Two more clients pipelined `MULTI` with two increments.

Readers moved between nodes: a feed at the present, one 5 s behind on a cursor, the Python client's `follow`, pages from the horizon and a microsecond either side, and scans, filters, digests and point reads.
Many of those were at a deadline or a microsecond before it. One feed was compared with the model, and every other page with that feed. The retention was 1 or 2 s, and a checkpoint came every 300 ms.
The faults were SIGKILL, SIGTERM, pauses of up to 8 s, a lost cache, and a kill of all nodes.

| Run | Faults | Commits | Transactions | Changes | Deletes by expiry | Pages | Scans, of them at a deadline | Digests |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Three nodes, 30 s | 6 | 20,345 | 19,430 | 101,316 | 6,946 | 38,564 | 2,164, 469 | 3,958 |
| No slow cursor, 45 s | 7 | 38,474 | 32,240 | 177,378 | 11,454 | 24,848 | 4,297, 879 | 8,021 |
| Four nodes, about 90 ranges with owners, 60 s | 14 | 33,395 | 45,420 | 207,643 | 12,556 | 37,924 | 2,792, 550 | 4,894 |
| Deputies, 60 s | 13 | 15,772 | 23,610 | 105,155 | 6,780 | 31,870 | 8,559, 2,776 | 16,757 |
| Owners again, with the fixes | 14 | 27,343 | 38,900 | 174,742 | 10,711 | 29,144 | 2,121, 419 | 3,691 |

No page, scan, digest, sum or accepted condition was wrong, and `varve verify` passed after each run. The checker was corrected twice:

- At first it took a `PERSIST` of a key with no expiry, and a delete of an absent key, for writes. The same record then passed.
- In the third run it could not explain one `CONFLICT` of 2,146, for an `UPDATE`. It looked for the key's absence only at the times of writes, and not at deadlines.
  That is the likely cause, but the record was overwritten before the corrected checker could read it. The fifth run, with the same seed and that checker, had none among 1,693.

## Without faults

| Trial | Result |
| --- | --- |
| 1,000 random filters over odd JSON, large and expired values, against a filter written from the manual | All equal, 157,100 rows |
| Pipelines and transactions with expiry and increments, against Redis: 23,752 commands before the fixes, and 27,917 after | All equal, and their feeds replay to the scan |
| About 100 bad or extreme requests, and 32 outside a user's role or prefixes | Clear replies; all 32 got `NOPERM` |
| `WATCH` and `READAT` at a deadline; `BLOCK` on an idle cluster for longer than the retention; a cursor that outlives its retention | As documented |
| 85 MiB of large values that expire | The room was back within about 6 s |
| Export, import, and a restore's digest and expiries | Exact |
| Format 3 under an old leader and a new one, and then `UPGRADE 4` | The feed, filters and `INCRBY` work. Expiry and cursors are refused until then. |

## What broke

| Bug | State |
| --- | --- |
| [A restored feed missed an expiry](bugs/restored-feed-misses-an-expiry.md) | Fixed |
| [Release 0.4.0's `backup` drops expiries](bugs/old-backup-drops-expiries.md) | Later backups now refuse that store. The old tool still exits with 0. |
| [New settings reached an old leader](bugs/new-settings-reach-an-old-leader.md) | Fixed |
| [`GETEX` waited for its own room](bugs/getex-waits-for-its-own-room.md) | Fixed |

The reviewer made these fixes, and nobody else has checked them. It also mended the test of a drain with a backlog, which failed because its transactions now overlap. Each now has a read too, and the assertions are the same.

An expiry beyond the year 20,000 or so is silently brought forward to that limit, so `EXPIRETIME` then differs from Redis's. That was left alone.

## Not tried

S3 or MinIO, cuts of the network, wrong clocks, a full store, `durability deputies`, RESP3, TLS, and any target of speed. Faults in a cluster that has nodes of 0.4.0, or during a backup.
A feed that is behind by more than one list of changes. A backup behind a long run of deleted or expired rows, which the first fix makes slower.
