# Reading ahead for scans

## The problem

One cursor could not keep the main job's pace of 111,000 rows a second once anything was far away, so the benchmark
cut each scan into 45 ranges. With the store 30 ms away, `export` gave 21,000 rows a second, or 590 values of 75 KB.

| A page did this | Cost at 30 ms |
| --- | --- |
| Read a window of each run, and threw away what it did not use | One round trip or more, and 1,053 MB fetched from 630 MB of tables |
| Loaded each index block by itself, when it got there | One round trip for every 129 data blocks |
| Then fetched its 56 large values, 32 at a time | Two more, so 90 ms for 4 MiB |

## The roofline

| | Needs | Limit |
| --- | --- | --- |
| 111,000 rows of 600 bytes | 70 MB/s, so 2.1 MB under way at 30 ms | A serving thread does about 900,000 such rows a second, at 1.1 µs each |
| 6,300 values of 75 KB | 470 MB/s, so 14 MB or 190 gets under way | With no delay, about 13,000 a second to `/dev/null`, and 8,700 to a synced file |
| A client 30 ms from its node | Each request needs the last reply's key | One page of 4 MiB a round trip: 230,000 rows a second, or 1,870 values |

## The options

| Option | Why, or why not |
| --- | --- |
| Pages of 32 MiB, with every read side by side | On paper. It keeps nothing between pages, but gives 55 ms for 430 values at best, and every client pays in memory and bursts. |
| The client scans keys, and then pipelines ranges between them | On paper. The tables are read twice, and each client and `DIGEST` would need the logic. It alone could pass one page a round trip. |
| A cache of aligned windows, shared by all reads | On paper. It cannot tell a scan from a lone page, or know which large values come next. |
| **A page hands its windows to the page that goes on from its key** | Every client gains, with no change to the protocol. Only stored bytes are kept, so V3 and V4 hold, and a wrong guess costs only time. |

The lead is set by waiting, not by a setting. It starts on the second page, and only after a read that was not ready at
once. Each such wait multiplies it by 150 ms over the time that the read took, within a half and four. So data in the
page cache is read 256 KiB at a time on the serving thread with nothing ahead, and a narrow link gets a short lead.
The 150 ms, the 8 and 32 MiB and the eighth of the cache were reasoned from the table above. No other values were tried.

## What each change gave

One node with one serving thread and empty caches, over a directory in the page cache. "Store" is `--store-delay 30ms`,
and "node" a proxy that holds each request for 30 ms and does not limit bandwidth. There were 1.5 million rows of about
590 bytes with random keys, loaded in four checkpoints, and 10,000 incompressible values of 75 KB, written in no order.
The runs had 12 cores of a 32-core EPYC whose other cores were overloaded, and a disk that others used. Each figure is
one run, in rows a second, start-up included. Differences under a third are noise.

| Rows | 8aa7cf3 | The node reads ahead | And the clients ask early, for larger pages | And the next table is opened early |
| --- | --- | --- | --- | --- |
| `RANGE` by 1,000 from redis-py, store far | 11,400 | 210,000 | 219,000 | |
| The same with `REV` | 11,500 | | 156,000, 181,000 | 381,000 |
| Pages of 4 MiB, unparsed, store far | | | 253,000, 263,000 | 588,000 |
| `export`, node far | 154,000 | 163,000 | 187,000 | |
| `export`, both far | | | 131,000 | 186,000 |
| Python's scan, both far | 8,400 | | 103,000, 110,000 | 140,000 |
| `export`, neither far | 666,000, 485,000 | 708,000 | 857,000, 722,000 | |
| Python's scan, neither far | 270,000 | | 412,000 | |
| The node's µs for each row of `export`, neither far | 1.20, 1.67 | 1.16 | 1.07, 1.36 | |

| Values of 75 KB | 8aa7cf3 | The node reads ahead | With all the changes |
| --- | --- | --- | --- |
| `export` to a file, store far | 588 | 7,940 | 7,080, 6,880, 7,200 |
| `backup`, store far | | | 7,870, 7,870, 7,880 |
| `DIGEST`, store far | 602 | 7,620 | 7,850 |
| `export` to a file, no delay | 7,950 | 8,070 | 8,690 |
| A bystander's `PING` meanwhile, p99 in ms | 4.0 | 1.5 | 1.2 |
| `export` of values written in key order, store far; its gets | 582; 10,182 | | 7,740; 1,000 |

Between those, with the disk busier, `export` from the far store gave 6,370 to 6,620, and `backup` 5,580 to 7,040.
A trace of the far store's pages shows 130 and 38 ms for the first two, and then about 4 ms each, which is 14,000
values a second.

With an empty disk cache of its own and the store far, a node gave 634,000 rows a second to `export`, and 7,750 values
to `export` and 8,710 to `backup`.

| Other tools, counted by a proxy | 8aa7cf3 | Now |
| --- | --- | --- |
| A later `backup`: requests under way at once | 1 | Up to 8 |
| `restore` of 800 values: gets under way at once | 4 | 15 |
| `verify` of 150 small blobs: round trips | 178 | 30 |

In the benchmark, with 3 million rows, each node's share of the peak and the store far, both scans read 2.22 million rows
in their 20 s, across four pickups. With two nodes, the scanned follower was paused for 2 s, and its scan had caught up
2 s later. Those runs were not held, on that busy machine, so they say nothing of the tail.

## What lost, and wrong guesses

- **Encoding `export`'s pages on three threads** ([the patch](patches/scan-read-ahead-export-writers.patch)). Base64 looked like
  the limit. To `/dev/null` it gave 8,490 and 8,250 against 8,420 and 8,570. To a file it gave 3,130, 3,110, 3,830 and 9,170
  against 6,540, 6,620, 8,880 and 8,590. Its writes were larger, but the cause was not found.
- **Three waits at each new table** seemed too rare to matter. They were over half of a far scan's time.
- **Dropping a window as soon as the cursor left it** stalled backward scans, whose pages first seek the last key.
- **Reading neighbours in one get, whatever the caches held.** That went straight to the store, so a scan of values that
  were all cached hung when the store did, and never filled a disk cache. Values in memory are now left out, and a node
  with a disk cache asks for each value by itself. That costs it gets where small values were written in key order.
  For 40,000 such values of 5 KB and the store far, `DIGEST` went from 17,800 a second to 16,100, and a second one from
  25,300 to 57,600. On S3, which takes 128 small gets at once, the first would be held to about 4,000.
- **Asking early gains little on loopback**, where the rest of a page arrives in a few ms. It is meant for links where
  that takes as long as the round trip, which was not measured. The test shows only that the request leaves early.

## What is left

- A client far from its node gets one page a round trip, so large values then come at under 1,900 a second.
- The look at upcoming values stops at the end of a window of the table. That costs a round trip or two there: once in
  the trace above.
- A later `backup` of 5,000 changed values took 1.6 s from the far store, against 0.8 s with no delay.
- `restore` and `verify` read each table 4 MiB at a time. `verify` reads four tables at once.
- Nothing here was timed on S3, or with peers' disk caches.

## In detail, at commit dd5d5e05

### Reading ahead for scans

A page of `RANGE`, `SCAN` or `DIGEST` reads each run in windows that stay out of the memory cache. The node keeps
what the page has not used, and hands it to whichever request goes on from that key. So a scan fetches each
byte once. From its second page on, a scan that has had to wait for a read also asks for more than it needs.

| | Tables | Large values |
| --- | --- | --- |
| The most that a scan reads ahead | 8 MiB of each run | 32 MiB, or about 800 values |
| In gets of | 64 KiB to 1 MiB | One value, unless it is cached. Without a disk cache, up to 4 MiB of neighbours in a blob. |

The lead grows up to fourfold at each wait, and shrinks once reads take over 150 ms, so a scan does not fill a narrow
link. It runs on into the next table. Where the page cache has the data, nothing waits and nothing is read ahead.

All scans together keep at most an eighth as much as `--cache-memory`, on top of it. One that finds no room fetches
each page with one get for each run. A scan that has asked for nothing for 2 s gives up its room to others.

A page waits for as much of the reads' memory as the last one took, before it reads anything. If it
needs more and there is none, it ends early. With the default buffers, about 25 full pages are read at once.
