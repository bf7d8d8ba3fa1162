# Owners of ranges

## The problem

Homes hashed a table's id and offset, so no client could aim at one. With a tenth of the tables on each disk, most reads went to a peer, and every node copied a share
of every new table. At 40 million rows that took 0.44 of a core on each follower, and overloaded the main job ([where the time goes](where-the-time-goes.md#far-at-full-size)).
[The last section](#in-detail-at-commit-dd5d5e05) describes what replaced it. [Parts of a compaction](compaction-in-parts.md) builds on it.

## What each change gains

Sixteen nodes and the generator on four cores of a machine whose load average was about 90, so **trust the counts, and not the CPU or any wait.** There were 3 million rows in about 900 MB of tables,
88 MiB of disk cache and 24 of memory for each node, no documents, and a directory for a store. Each line is one run of 20 s, and no answer was wrong. "By hash" is the same build, with the leader making no ranges.

```
varve bench harrowgate --seed 7 --rows 3000000 --documents 0 --document-share 0 --scans 0 --reads 14000 --writes 1000 \
  --connections 100 --cache-memory 24MiB --cache-disk 88MiB --node-threads 1 --checkpoint-interval 10s --retention 20s --warm-up 30s --length 20s
```

| | Peer fetches a read | Peer bytes a read, with copies | Table bytes that a node copied for a write | A follower's µs a request |
| --- | --- | --- | --- | --- |
| By hash | 0.653 | 3,074 | 1,770 | 160 |
| Ranges, with `--no-route` | 0.683 | 1,368 | 188 | 141 |
| Ranges, and 81% of reads routed | 0.153 | 437 | 298 | 111 |
| The target | 0.05 | | 200 | |

Those fetches include the lookups of conditional writes, and the leader's reads, which the benchmark does not route. With `--writes 1 --avoid-leader --warm-up 20s` only reads are left:

| | Peer fetches a read | Peer bytes a read | A follower's µs a request |
| --- | --- | --- | --- |
| By hash | 0.592 | 1,923 | 184 |
| Ranges, and 86% of reads routed | **0.034** | 133 | 124 |

So reads alone meet their target, and the whole mix does not. Table bytes lie on both sides of theirs: with 128 MiB disks, three more runs gave 120 unrouted and 143 routed at 2,000 writes a second, and 414 routed at 1,000.
A run this short may still be filling spare room, and holds few merges.

While 3 million rows were loaded, 16 to 18 of 39 to 57 ranges were new or moved at each flush. In the next 40 s, 3 did, and all 16 nodes gave the same map at every look.

## Choices

**Where the map comes from.** Only the last of these was built.

| Option | Verdict |
| --- | --- |
| Each node cuts its checkpoint's tables into even parts | Needs no stored state, but every edge moves with each compaction, and all of them drift as the data grows. |
| A table's home by a hash of its first key | Every rewrite moves it. |
| **The leader lists the ranges in the manifest, and each node deals them out among the members** | An edge lasts until its range is split or joined. A failover or a restart keeps the ranges, and no message is new. |

**Tables end with their ranges.** A flush's table spans a seventh of the keys, so without that it would have many owners. The other way is to record which MiB holds which keys, and to
copy each table's indexes to all its owners. Cuts keep everything by whole tables, and make each range's merge independent. They cost up to 96 tables for each flush, so the leader keeps 12 small uploads in flight.

**There are no ranges while the tables fit.** A load in key order puts all new tables in one range, whose owner would then serve every node's copy. By hash, all homes share that. So such a cluster does exactly what it did.

**Levelling.** Rendezvous hashing alone would give six ranges a node, give or take 2.4. So a node takes no range that would put it over 1.1 times its share. In 100 drawn clusters of 15 nodes the fullest never
passed 1.15, and a sixteenth node moved under 16 ranges of 96 on average, where 6 is the least possible. The bytes that are dealt out are the live ones, recorded with a tolerance of a quarter. Dead rows swing by
two thirds with each purge, and would move ranges.

**The hot set.** Under Zipf 0.99 the top key takes 5% of all reads, which would nearly double its owner's load, and it moves every second. A map cannot follow that. So each client keeps 256 slots of recent keys, and does not route one
that comes three times running in its slot. That is 14% of the benchmark's reads, nearly all of which hit any node's memory.

**Documents.** The pointers to 20,000 documents are one table, and so one range, whose owner would serve 260 MB/s at the peak. So a large value's home goes by its key's slot, and a range that is mostly values sends clients to that. Only unit tests cover this: no run with documents was measured.

**Spare room.** A node could keep only its own ranges. But one with room for 70% of the tables, and clients that do not route, would then miss 93% of the time and not 30. So it still copies other units that fit, but only once readers have [missed them often](heavy-writes.md#stray-reads).
In the same way it loads all hash indexes if they all fit.

**Beside 0.4.0.** An old node asks homes by hash, and a node that is no home will not fill a unit for it. So there are no ranges and no zones until every member is new.

## Wrong guesses

- **That bringing the gained ranges and dropping the lost was enough.** The lost stay for 10 s, so that their new owners can copy them. A disk that held both evicted up to 13% of its own units, and nothing brought them back before a reader missed. It now stocks again after the drop.
- **That routing reads would leave few fetches.** The conditions of writes are looked up at the node that takes them, and now make most of the fetches.

- **That an owner's tables fit if an even share would.** In the last run above the store sent 900 MB in 20 s, with nothing to copy. It did not recur in a second run, so the cause is inferred: an owner with more than its disk holds
  fetched a whole unit at each miss, and evicted another. It now counts the bytes of its own tables.

## What is left

- Send a conditional write to its key's owner. A frozen owner would then leave writes in doubt for every client, and not just its own, so that needs more care than a read.
- Ranges are not levelled by requests.
- A table that was written before the ranges began, and spans three or more, keeps its homes by hash until it is merged.
- Nothing here was run at 40 million rows, on a distant store or on separate machines.

## In detail, at commit dd5d5e05

Once the tables no longer fit in three quarters of the smallest disk cache, the leader divides the keys into *ranges*, and each range
gets an *owner*. The owner keeps the range's tables on its disk, and Varve's own clients send their reads to it. There is nothing to configure.

Ownership is only a hint. Any node serves any key, from the owner's disk or from the store. An owner that is dead, slow or
mistaken costs time, and never an answer.

| | While the tables fit | With ranges |
| --- | --- | --- |
| A node copies | Every table | The tables of its own ranges. It fills spare room with what its readers miss often. |
| It loads the hash indexes of | As many tables as fit in half of `--cache-memory` | All if they fit there, and otherwise those of its own ranges |
| A table's [home](shared-cache.md#the-shared-cache) is | Another node for each MiB | The owner of its range |
| Merges and purges are written by | The leader | [The owner](compaction-in-parts.md#parts), in the leader's zone |
| A large value's home is | Any node, by its place in its blob | The owner of its key's slot |

The disk caches of a zone should together hold all the tables, with a third to spare. Reads of what they lack go to the store.

### Ranges

There are about 96, or that many for each 24 nodes. Each checkpoint lists them, so all nodes have the same.

| When | Then |
| --- | --- |
| A range has over 1.5 times its share of the live rows | It is split, at the start of a table |
| Two neighbours together have less than one share | They are joined |
| A flush or a compaction passes into another range | It starts a new table, unless the last would have under 512 KiB of rows |
| A node joins or leaves, or the lead moves | About an eighth of the ranges move, with 16 nodes. Each new owner copies its tables from the last. |
| There are fewer than two ranges for each node | They are not used. A range is at least one table, and keys that share their first 128 bytes are one range. |
| The tables shrink to 60% of the smallest disk cache | The ranges end |
| A node of release 0.4.0 has been a member in the last 10 minutes | There are no ranges |

No node owns much over 1.1 times its share of the bytes. The leader owns nothing if three other nodes of its zone have disk caches.
Ranges are level by bytes and not by requests, so a load that reads mostly one small range of keys is best sent without routing.

A range's first key stays in the manifest after that key is deleted, until the range is joined to the one before.

### Zones

With `--zone`, each zone has owners and homes of its own, and [its own relay](replication.md#relays). So tables and large values
never cross between zones, and the store serves each of them once to each zone. Give each client an address in its own zone.

A node that is alone in its zone shares no cache. If your zones are racks of one or two nodes, and the tables outgrow those, leave `--zone` out or
give several racks one name.

### Clients

| | Python | `import`, `export` and `backup` |
| --- | --- | --- |
| Leaves the leader of four or more nodes | For a follower of its zone | The same |
| Sends to the owner | `get`, and a `get_many` whose keys mostly have one owner | Each page of a scan after the first |
| Asks for the map | Every 30 s | Every 5 s |
| An owner that fails | Is given 1 s, and then passed over for 30 s | Is passed over until it answers again |
| Nodes behind a firewall | After three such failures and no success, it routes nothing for 10 minutes | Are never used |

A key that a client reads very often is not routed, since it would swamp its owner, and every node soon has it in memory. Writes are not routed.
