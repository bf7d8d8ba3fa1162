# Compaction in parts

## The problem

One thread of the leader writes every step of compaction, and reads nothing ahead. On a store 30 ms away that gives about 40 MB/s when its disk holds the inputs, and 9 when it does not. Flushes alone write 25 at 100,000 writes a second.

## The design

A step's merge is cut into *parts*, between the tables of its last run. A part is all that it takes to write some keys: tables, bounds, the horizon and the job's ticket. So the same function writes it on another thread or another node, and the step is
still planned and committed as one. Each input is read up to 8 MiB ahead.

| When | Who writes the parts |
| --- | --- |
| The budget allows over 40 MiB/s | Four threads of the leader |
| Nodes [own ranges](owners.md) | Each range's owner, from its own disk. It keeps the result, so its zone copies nothing. |
| The store is short of room, or a part's values are being moved | The leader |

| Option | Verdict |
| --- | --- |
| Several jobs, each with its own commit | An edit replaces all the runs that it saw, so two would have to be merged. Each commit also costs every node a pickup. Not built. |
| **One job of many parts** | Tickets, samples, the reserve and the budget stay as they are. A step lasts as long as its slowest part. |

The hand-off was modelled first, in `model/merges.pml`. With three jobs it holds over 9.6 million states, and it fails without any one of six rules: the job's ticket, that ticket staying open, a link for each order, durability before the reply, a look for each
table in the leader's own store, and that a failure is no result. The leader takes a part back from an owner that fails, is silent for 2 s, or keeps to under half its rate. Scenarios kill, freeze and stall owners and lose their tables, and catch three planted bugs.
In 3,000 simulated seeds owners wrote parts in 134, and were passed over in 11.

## What it gains

A quiet machine of 32 cores ran two clusters side by side, three times for each build, in turn. Each had its own `blob_server`, set to `delay_ms=30&tail=4&connection_mb_s=90` once the rows were loaded. Rates are from the leader's `INFO`, over 48 s. No answer was wrong, and no part was taken back.

```
varve bench harrowgate --store s3://b/r --seed 7 --rows 8000000 --documents 0 --document-share 0 --scans 0 --reads 4000 --writes 100000 \
  --retention 10s --warm-up 25s --length 50s --node-threads 2 --nodes 4 --cache-disk 8GiB    # or --nodes 6 --cache-disk 1200MiB
```

| | Four nodes that hold all: before | In parts | Six that own ranges: before | On owners |
| --- | --- | --- | --- | --- |
| Compaction, MB/s | 37, 43, 40 | **60, 49, 61** | 9, 9, 8 | **40, 42, 56** |
| Backlog of merges and purges at the end, MiB | 1,011, 1,117, 1,959 | 106, 1,535, 107 | 1,442, 1,720, 313 | 634, 796, 199 |
| The leader's reads of tables from the store, MB/s | 0, 0, 2 | 1, 1, 0 | 8, 8, 8 | 1, 1, 1 |
| Commits a second, in thousands | 83, 88, 78 | 82, 76, 82 | 85, 90, 65 | 83, 70, 86 |
| Failed requests, in thousands | 574, 344, 853 | 618, 986, 626 | 429, 199, 1,527 | 572, 1,248, 373 |

Before, with ranges, the first merge was still under way after 36 s in every run, and in the third it never ended, so no later backlog was counted.

**Commits gained nothing.** About 5,000 a second are conflicts, and the rest failed in both builds. [Heavy writes](heavy-writes.md) has the trace and the cure. Threads and reading ahead were not measured apart.

## Checks

Rule C4 states the hand-off. The fuzzers `part_order` and `written_part` each ran 630,000 inputs under ASan, with no fault. Five nodes ran the benchmark under TSan for 40 s, on four crowded cores. Each owner wrote parts, and the leader took four back. There was no report and no wrong answer, but 7,000 requests failed.

The random simulator has dead, frozen and slow owners, but only a scenario has one with another store.

## In detail, at commit dd5d5e05

### Parts

While the store has room, a step is written in parts, each for some keys of its own.

| When | Who writes them |
| --- | --- |
| [The budget](one-budget.md#the-budget) allows over 40 MiB a second, and the step reads four tables or more | Up to four threads of the leader |
| Nodes own ranges | The owner of each range in the leader's zone, up to four parts at once. It reads its own disk, and keeps what it writes. |
| A part points to large values while some are being moved | The leader |

The leader commits an owner's tables only once it has seen them in its own store. It writes the part itself if the owner fails, is silent for 2 s, or after
3 s has not kept to half of its share of the budget (or 16 MiB a second, if that is less). It then passes that owner over for 30 s, and says so in its log.
`varve_compaction_part_bytes` counts what a node wrote as parts, and `varve_compaction_parts_taken_back` the parts that the leader wrote in an owner's place.
