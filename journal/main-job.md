# The main job, and how it is measured

## The problem

The project starts from a customer, not a benchmark: 40 million shipments in about 3 TB, 16 nodes, 350,000 reads
and 25,000 writes a second, and long scans while checkpoints are adopted. Its three failures appear only
when all of that happens at once. So the main job is all of it at once, with every answer checked.
[The method](benchmark-in-full.md) defines it.

## Reading the numbers

3 TB over 40 million is 75 KB a record. Taken literally, reads would move 26 GB/s and one 90 s scan of
10 million records 8 GB/s, and the run would measure only memory and network bandwidth. We take a
shipment to be a status row of about 600 bytes plus documents of about 75 KB, with 1% of requests for
documents. The `whole-records` profile keeps the literal reading, at a tenth of the rates.

## The target

The figure that matters is **the p99 wait of a point read in the worst second**, and the limit is 5 ms.
The risk in this design is a stall at each pickup. Ten stalls of 250 ms are 0.8% of a five-minute run, so
a whole-run p99 would hide them all. The loop is open for the same reason: a closed loop stops sending
during a stall, and so hardly counts it. Once the peak is held, the figure to raise is the load held for
each core.

## Checking: a sample, or every key

The plan was to check every key at small sizes and a sample at full size. But to say that a scan skipped
nothing, the checker must know of every delete in 10 million keys, and to make 90% of conditional writes
commit, the generator must know each key's version. Both need a record of every write. With that record
a sample would save one lookup for each read, and add a second way of working. So there is none: a key
that was only loaded costs a null pointer, and a written one has its history.

In a profile of the generator (2 million rows, 6 nodes), 71% of its time was the kernel's and 19% its own
code. The ledger's and histories' four busiest functions took about 4% together.

Writes in flight make this hard: a read may show a write whose reply has not come yet. Allowing "any
write in flight" would be simple, but would pass a stale read of a hot key, which nearly always has one.
Instead each claim waits until the writes that were in flight when it was made are settled, and is then
judged exactly. Only a lost reply leaves doubt.

A value is checked by a hash that it carries, not by making it again:

| For one 600-byte row | CPU time |
| --- | --- |
| Make it again, to compare | 645 to 702 ns |
| **Check its hash** | 71 to 73 ns |

### Does it catch real bugs?

Besides unit tests of each kind of wrong answer, seven planted bugs each got one 15 s run: 3 nodes, 5,000
rows, 4,000 reads and 2,000 writes a second, a checkpoint every 500 ms, about 108,000 answers.

| Planted bug | Wrong answers |
| --- | --- |
| None | 0 |
| `horizon_version_dropped` | 24,762 |
| `writes_in_flight_ignored` | 1,842 |
| `write_judged_at_old_timestamp` | 365 |
| `cursor_needs_its_key` | 8 |
| `pin_ignored` | 8 |
| `delete_dropped_early` | 0: missed |
| `view_taken_in_two_steps` | 0: missed, though 12,694 requests failed |

So the benchmark does not replace the tests that force a race or a shape of tree.

### Writes that outlive their run

A `--rerun` on separate machines, straight after an overloaded run, reported 949 wrong answers. The guess was that
the earlier run's writes in doubt had committed late. To test it, a driver that logged every write offered 10,000 writes
a second to three nodes through a router capped at 8 Mbit/s. Then the cap was lifted and a rerun started at once.

| Three times | | | |
| --- | --- | --- | --- |
| Closed sockets still sending after the driver's exit | 253, with 5.9 MB | 330, with 8.6 MB | 234, with 4.5 MB |
| Wrong answers in the rerun | 4,766 | 4,224 | 1,367 |
| Commits to those keys that neither run had seen acknowledged | 2,098 | 2,111 | 665 |
| The latest, after its driver's last reply | 10 s | 13 s | 13 s |

`HISTORY` gave each such commit. Every value carried the number of a write of the earlier run that had got `UNKNOWN`
when its driver dropped the connection, and every delete was matched with its own such `DELETE`. Each "wrong" read was
exactly the key's state at its timestamp, left by one of those commits. The rest were `CONFLICT`s on those keys, and in
the last two runs each condition was checked to be false after one. So the nodes were right. The writes had waited in the
**driver's kernel**, which goes on delivering after `close`. No node can know their age, and Varve promises nothing about it.
The original 949 left no such log, and only fit this pattern.

The guess had also blamed the nodes' queues. But when a driver was killed at 80,000 writes a second, with three nodes on one
core and a store 400 ms away, the last commit came 1.2 s later.

| Way to make a rerun safe | |
| --- | --- |
| Put the run's number in each value | A late delete has no value, and would need excusing after the fact. |
| Hand the writes in doubt to the next run | A killed driver hands over nothing, and conditions on the hottest keys would go unjudged. |
| Wait until nothing has committed for a while | The kernel's retries are many seconds apart, so silence proves nothing. |
| **Reset closed connections, and wait out the nodes' own limits** | The checker stays as it is. It costs up to 50 s, and only after a run with doubts. |

With that, three more such reruns had no wrong answer. Six single runs under deep overload had none in 27.7 million: two
each with narrow links coming and going, with three nodes on one core at 60,000 writes a second, and with such nodes also
paused in turn. A key with a write in doubt has its conditions excused, so the first and last kinds check less.

## Scans over a slow round trip

A scan that asks for one page of 1,000 rows at a time needs each in 9 ms. Larger pages would do until the 4 MiB limit, but
they hold a node's link for longer, and all 70 MB/s would still leave one node. So the scan is cut into ranges. Six nodes,
each with an 80 MB/s link and a 10 ms round trip, served two scans paced at 111,000 rows a second each, three times in turn:

| | Rows a second, both scans | Past reads' p99, ms | Nodes' cores |
| --- | --- | --- | --- |
| One range | 93,000, 94,000, 101,000 | 11.4, 14.2, 12.8 | 0.73, 0.68, 0.83 |
| 12 ranges, pages of 1,000 rows | 220,000 each time | 13.2, 37.4, 13.6 | 0.81, 0.93, 0.87 |
| **45 ranges, pages of 250 rows** | 219,000 to 220,000 | 11.9, 12.5, 12.2 | 0.93, 0.90, 1.05 |
| No scans (one run) | | 10.9 | 0.58 |

The benchmark can cut ranges because its keys are numbered. `varve export` and both clients cannot, and keep one page in
flight from one node.

## The generator's cost

It shares a machine with 16 nodes, so it has to be lean. One thread sent and checked 58,000 requests a
second over 333 connections on 0.8 of a core. That is about 14 µs each, or by extrapolation 5 cores for
the peak's rows, before documents and scans.

| Parsing a page of 1,000 rows | CPU time for a row |
| --- | --- |
| hiredis 0.14's reader | 231 to 275 ns |
| **Reading in place** | 123 to 130 ns, with one copy of the page |

The guess was that hiredis, which allocates for every item, could not reach millions of rows a second. It
can: about 4 million. Reading in place is twice as fast in under 200 lines, and stayed.

All these figures are from a 32-core AMD EPYC virtual machine with a load average of 60 to 80. Trust the
ratios, and expect the absolute costs to be high.

## What was wrong at first

- **Reads of the past shared connections with `LATEST` reads.** When the leader was killed, their p99 was
  1,130 ms, like that of `LATEST`. Replies on a connection come in order, so they were queueing behind
  reads that needed a leader. Each kind now has its own connections, and in the next such run the
  longest read of the past took 52 ms, against 1,120 ms for `LATEST`.
- **The default of 64,000 requests a second for each thread** left no time to spare at 14 µs each. It is
  now 40,000.
- **The demo's test sized itself to the machine**, and under TSan on a busy 32-core machine no scan ever
  finished. The test now asks for the size of one core.
