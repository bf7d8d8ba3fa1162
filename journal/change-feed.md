# The change feed

**Problem.** An application that wanted to follow changes wrote an outbox by hand, and silently missed 53% of them. The feed must never skip or repeat,
resume at any node, cost what the changes cost, and cost nothing while nobody uses it.

## Where the changes come from

| Option | Verdict |
| --- | --- |
| The log | It is collected at each root, and a follower that jumps never sees some records. Its pointers also name blobs that have since moved. |
| **The View** | Chosen. Every version above the horizon is kept anyway, so the feed is a read of the past, and inherits V1 to V6. |

Ingest gains a list in commit order. Tables are the hard part: they are in the order of keys, and under random writes every section holds every time.
Only the chosen way below was built. The others' figures are estimates, for the main job's 25,000 writes a second.

| A page from tables | Cost |
| --- | --- |
| Scan the tables of that time, and sort a bounded window | 400,000 rows or more for each page of 1,000 |
| Keep a window of whole rows between pages | 128 MiB holds 200,000, so ten minutes take 75 passes |
| A stored index by time, as a space of its own | Exact at any age, but every flush pays for it, used or not |
| **Keep a list of timestamps and keys, and look each value up** | Chosen. 128 MiB holds about 3 million, and each costs a point read. |

A list is a fact about history and names no object, so pickups cannot spoil it, and feeds with the same bounds share it. The one danger is a horizon that overtakes a pass:
the list then begins at that horizon. Its entries go to buckets of time that split as they fill. So nothing large is ever sorted, and dropping the last bucket keeps to the budget.

A pass may outlast any request's 4 s. An empty page that meant "still working" would be taken for "no more", and an error would send a client to begin again at another node.
So `CHANGES` has no time limit, like `DIGEST`, and is made of short reads that each take a fresh View.

## Other decisions

| Question | Answer |
| --- | --- |
| Does a page need a proof of freshness? | Only one that reaches the node's present without `BLOCK`, or that is empty. Otherwise a node that is cut off would say "nothing new" for ever, or every page of a catch-up would wait for the leader. |
| What does `cursor-retention` count from? | The cursor's timestamp. Counted from its last move, a consumer that crawls would hold history without bound. |
| Is a cursor removed when it lapses, or by a restore? | No. Its consumer would start afresh, and skip without knowing. It gets `TOOOLD`. |
| What is the old value of a key that expired? | The value that expired. The first draft gave nil, as a read would, and a consumer could not have undone what it built from that value. |

## Figures

`bench/change_feed.py --nodes 2 --rows 500000 --reads 10000`, at 25,000 writes a second of the main job's rows, in a directory that fitted the page cache.
The nodes, the load and the feeds shared four cores of a machine whose load was about 90. So trust the counts, and not the waits. There were two runs.

| | Ten feeds, 45 s | Two feeds, 30 s |
| --- | --- | --- |
| Lag of a live feed in Python, p50 | 23 to 37 ms | 11 to 13 ms |
| The same, p99 | 530 to 940 ms | 83 to 108 ms |
| Changes to catch up | 1,214,481 | 831,583 |
| `varve changes` at each node, with no list made yet, a second | 157,000 and 179,000 | 145,000 and 168,000 |
| Rows of tables examined for each change | 1.15 and 1.41 | 1.20 |
| The node's CPU for each | 5.7 and 4.6 µs | 6.9 and 4.3 µs |
| Python with the list made, 16,000 and 1,000 a page | 225,000 and 309,000 | 161,000 and 192,000 |
| The same, keys only | 696,000 | 366,000 |
| One change in Python, from ingest and from a table | 0.8 and 1.1 ms | 1.2 and 1.2 ms |
| One change by `varve changes` | 25 ms | 29 ms |

The targets were a p99 under 100 ms for ten feeds at the peak, and 250,000 changes a second for a feed that is ten minutes behind. Neither is shown here, and ten minutes were not tried.
Nearly all of a catch-up is the point reads, on one thread, and the clients do not ask for a page while they take the last.

Unused, the feed costs 30 instructions for each row that a node applies, which is 1.4% of adding it to ingest (`layers_bench` under Callgrind), and 17 bytes.

## What catching up costs

| Changes | Are found by |
| --- | --- |
| Since the node's checkpoint | A list of ingest in commit order, which takes 17 bytes a row |
| Older | One pass over the keys of the tables that hold rows of that time. It skips sections that have none, and lists the next few million changes for all the node's feeds with the same bounds. |

Each value then costs a point read. A node's lists share 128 MiB beside its other budgets (`varve_change_list_bytes`), and go after 30 s unused.
The first page from the tables waits for the whole pass, so it has no time limit. So stay at one node while you catch up.
A request that is given up loses none of the pass. `varve_feed_table_rows` counts the rows examined.

A feed that is behind by many times what a list holds pays a pass for each list. Once compaction has merged that time into the oldest tables, each pass reads all of those in its bounds.

On a busy machine, with the tables in the page cache, one feed catches up at 145,000 to 180,000 of the main job's changes a second (`bench/change_feed.py`).
