# Clones

**Problem.** A staging copy took a backup and a restore, which passed every row through a node and wrote it twice. The goals were 40 million rows in 5 s on a directory,
3 TB in five minutes on a store 30 ms away, and any retained instant. None of the rejected options was built, so they have no figures.

## Checksums

Every block's checksum covers the cluster's id, and a clone must have an id of its own.

| Option | Verdict |
| --- | --- |
| Keep the source's id | Caches, backup stores and peers would take the clone for the source. |
| A list of ancestors, each with its last ticket | Every check of a block would search it, and it grows with each generation. |
| **One id for the whole line, for tables and blobs only** | Chosen. A name has a random nonce, so within a line it still means one set of bytes. Manifests, roots, records and caches' files keep the cluster's own id. |

The clone also gets an origin, as a restored cluster has. So backup stores, `verify` and the refusal of timestamps that it never had needed no new code.

## The hold

| Option | Verdict |
| --- | --- |
| A pin | It holds versions, and compaction still replaces their tables. |
| A hold in the log | The command would need a node's address and a password, and a stopped cluster could not be cloned. |
| An object that names a checkpoint, whose objects each sweep spares | Sweeps look only at what is new, so they would have to come back for those. |
| **An object that stops all collection** | Chosen. The store grows by what compaction writes meanwhile. Clones that overlap without end would stop collection for as long. |

The clone writes its hold and then reads the newest root. A sweep has its root before it lists the holds. So one that missed the hold deletes only what an older or the same
checkpoint condemns. That argument is only about progress: a clone that finds an object missing fails, so a wrong clock or a lapsed hold costs a second try and no answer.
For that reason there is no Spin model. Simulated stories run it under changes of leader, and four planted bugs show that they can fail.

Holds first had a folder of their own. The extra listing changed the schedule of every simulated run, and a story of a full store then needed three steps of compaction for two,
and missed its 15 s by half a second. They now lie among the manifests, which each sweep lists anyway. That story is still close to its limit.

## An instant in the past

| Option | Verdict |
| --- | --- |
| A ceiling on each table, above which readers ignore rows | It would take no time, but every reader, summary and merge must obey it, and one that forgot would bring a later row back. |
| **Rewrite the tables that have a later row** | Chosen, on up to 16 threads. Under the main job most tables may have one within minutes, so the 5 s is only for an instant in the log. |

For an instant after the last cut, the command flushes the log itself, and links the timers. For an earlier one it makes the timers again. A table of rows now notes its latest
expiry, so only tables with such rows are read for that, by a restore too. Indexes are built again by the clone's leader.

## Figures

All are from three cores of a machine with a load of 80 to 100 on 32 cores. `bench/clone_and_purge.py --rows 2000000 --documents 2000 --writes 3000`, on a directory, with the writes going on:

| Instant | Seconds | Linked | Written |
| --- | --- | --- | --- |
| `LATEST`, three runs | 0.69, 1.16, 2.26 | 1,833 to 2,372 objects, 0.9 GiB | 4, 17 and 25 MiB |
| 45 s ago, one run | 1.40 | 1,623 objects | 24 MiB |

The time follows the log since the last root, and not the rows. At the peak that log is eight times as long, so the 5 s may be missed late in a checkpoint interval.

From `bench/blob_server`, 43,299 small objects, one run each:

| Each request | Seconds in all | Copies a second |
| --- | --- | --- |
| 30 ms, with a tail and errors | 27.5 | 1,980, which is the command's own limit |
| 150 ms, as a copy of 11 MB at 90 MB/s would take | 50.2 | 1,500 |

At those rates 275,000 blobs take 140 and 185 s, and listing them 8 s more. **Neither the 40 million rows nor the 3 TB was run**, the source's waits were not measured, and nothing was run on Amazon's S3.
