# All of a connection's reads at once

## The problem

Most Redis clients put a whole application on one connection. At 28b78c3 a connection had one group of at most 16 like point
reads under way, and waited for the slowest. Any other read ran alone. From a store 20 ms away, one connection got 11% of what
192 got for `GET`, and 1% for a mix of `GET`, `MGET`, `GETAT` and `RANGE`. Between machines 21% of the main job's reads failed
while the serving threads were half idle: a connection that had fallen behind could not catch up.

There were also five ways to read a key, each added for one symptom:

| Way | For | What it cost |
| --- | --- | --- |
| `GetWithOthers`, `SearchBatch` | A connection's first key | Eleven coroutine frames |
| `ReadQueue`, `GetFirstFew` | Like reads in a row | A width that shrank and grew |
| `FetchTogether` | Those, when cold | Each key searched for its size, and again for its value |
| `ReadAhead`, `Warm` | Reads at other timestamps | Each key searched twice |
| `GetAll`, `GetAtHand` | `MGET`, and reads with no patience left | A group searched again after its first miss |

## The design

A read is data, as a write already was. A command has a planner, which fills in a `Read`, and a teller, which encodes its result.
`ReadPipeline` holds a connection's reads in order. The thread's `Gateway` visits every pipeline that has work, at the end of the
turn or sooner, with one View and one reading of the clock. The five ways went, with `Watchdog` and the second copy of each point command.

**Order needs only the timestamps to be in order, not the work.** Three rules give W5:

1. Reads are opened in order, and Views never go back.
2. A read that must start again, for a missing object (V6) or for memory, takes all later reads with it. Otherwise its new
   timestamp could pass theirs.
3. A write may go once the reads before it are open. They then keep their timestamps even if they start again.

The second and third each have a planted bug, `later_reads_keep_timestamps` and `overtaken_read_moves_on`.

**Only the first read has a time limit.** If each read's time ran from its start, a deep pipeline on a slow store would fail for
its length. It also leaves one deadline for a connection, which a visit every 50 ms checks, so no read has a timer.

**Only the first read waits for memory,** and it drops the later ones first. So the budget's rule still holds, that a read which
waits holds nothing. The later ones take only room that nobody wants, within half of a line's capacity and 12 MiB a connection.
When one is refused, the pipeline's width shrinks to the reads before it, and grows again only while answers leave room.

**A read from memory allocates nothing.** `Read`s are pooled with their buffers. A row is copied into a buffer that is reused if
nobody else holds it, so nothing can dangle. The reply's 2 KiB buffer is reused too. `tests/e2e/limits/test_allocations.py` counts with
jemalloc's own statistics. Reads of over 16 keys, and pages, still run as tasks and allocate.

## Options that were not built

| Option | Why not |
| --- | --- |
| Run each command's old coroutine at once, into a reply buffer of its own | It keeps the frames and copies every reply. And a cancelled `RANGE` may already have sent a part. |
| Let reads take timestamps freely, and check the order when each is answered | One late `LATEST` read would void all those behind it, as a matter of course |
| Fix each timestamp for good when it is first chosen | A `LATEST` read that waited for memory past a short retention would get `TOOOLD`. Now only one with a write behind it is exposed, and it gets `LAGGING`. |
| One reservation for all of a connection's later reads | An endless pipeline would never give its room back |
| Overlapping `DIGEST`, or `EXEC` | `DIGEST` takes a View for each page and may run for minutes. `EXEC` is a write. |

## Measured

`bench/commands/run --groups one_connection --size 0.07`: 1,400 requests for 141,000 rows, from a fresh node whose store is 20 ms
away, on an idle machine. Milliseconds, in three alternating pairs.

| | One connection, 28b78c3 | One connection, now | 192 connections, either |
| --- | --- | --- | --- |
| `GET` | 2,051, 2,001, 1,997 | 112, 125, 126 | 228 to 267 |
| Mixed reads | 24,661, 24,133, 24,826 | 164, 169, 166 | 251 to 283 |
| Mixed reads and 7% writes | 23,352, 23,969, 22,572 | 166, 173, 162 | 245 to 265 |

With 10,000 requests and a million rows, on a busy machine, the three took 489, 742 and 892 ms, against 1,138, 1,269 and 1,146.
One connection wins because it has up to 1,024 reads under way.

[holding-the-peak.md](holding-the-peak.md) has the gain on the main job.

**Visiting only at the turn's end cost pipelines in memory a fifth of their rate:** 3.1 to 3.7 million a second, against 3.4 to 4.5
at 28b78c3. A turn held 2,048 reads, each with its buffers, which is more than the processor's cache. The gateway now also visits once
16 have gathered. With 128 connections 16 deep, on a busy machine:

| µs of the node's own code for a read | Pipelined | Not pipelined |
| --- | --- | --- |
| 28b78c3 | 1.65, 0.97, 1.44, 1.16 | 2.97, 3.50 |
| At the turn's end | 1.91, 1.59 | 2.17 |
| Also at 16 | 1.03, 0.76 | 1.43 |

## Wrong guesses

- **That this would cut a follower's CPU time by a tenth,** as the trial's "point reads without coroutines" had (2 to 3 µs). It
  cut 0.5 to 1.2 µs of 36, with the changes to scans. The trial had already mapped the tables, so its reads never missed. Here half of them missed, and a miss
  still ran as a task. See [one-probe-lookups.md](one-probe-lookups.md).
- **That 16 MiB ahead was harmless.** A client that read nothing piled up 8 MiB, which a test of unread replies forbids.
- **That `clear()` keeps a vector's memory.** `absl::InlinedVector` frees it, so every request of over four words allocated.
- **That restarting the open reads was enough.** The first unopened read may be one by age that has already counted its age, from
  before the others' new timestamps. The simulator found that in its 160th seed, once its clients pipelined reads.
- **That a placed read's turn begins with its place.** If the write before it is refused at once, the wait for the place is the
  read's own, and it was answered after 4.1 s. 28b78c3 has the same fault, but the simulator did not place reads then.
