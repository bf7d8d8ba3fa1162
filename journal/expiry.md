# Expiry

**Problem.** `SET ... EX` was refused, so idempotency keys piled up, and session stores and caches written for Redis failed. Expiry had to be exact at every
timestamp on every node, give space back with no client's help, and cost next to nothing where it is not used.

## What an expiry is

| Option | Verdict |
| --- | --- |
| Each node counts down, as Redis's replicas once did | Nodes would disagree, and a read of the past would have no answer. |
| A key ends when the leader's delete commits | Exact, but late by however far the deletes lag, which nothing bounds. |
| **A timestamp in the row's header** | Chosen. `PresentAt` compares it, so no answer waits for a timer. The leader adds a lifetime to the commit's timestamp, so every copy of a write has the same fingerprint. |

The leader's later delete holds the expiry that it clears away. Without that, it would break the `WATCH` of a client that had already seen the key absent,
and `HISTORY` would change when it landed. With it the delete is invisible but in the log, and the simulator's model needs no notion of it.

On an idle cluster `LATEST` reads the last heartbeat's timestamp, which is up to 250 ms old. A read could wait whenever it met a key that its own clock says is due,
but that needs a second try in `ReadPipeline`, and does nothing for scans. Instead the leader closes a batch when a timer is due. `TTL` counts from the node's estimate of the clock, for the same reason.

## Finding the rows that are due

None of the rejected options was built, so they have no figures.

| Option | Verdict |
| --- | --- |
| Leave it to compaction | The feed would show no delete, and values that are never overwritten would never be looked at. |
| A least expiry for each table or section | With one lifetime and keys in no order, every section holds some due row, so each pass reads all the data. |
| An index of expiries inside each table | It dies with its rows, and a restore gets it free. But it is a new kind of block, and the leader needs a cursor in every table. |
| A heap in the leader's memory | It grows with the keys, and a new leader must scan for it. |
| **A third space, of timers sorted by time** | Chosen. Ingest, flushes and merges already handle a space. |

A first plan never removed a timer: one that fired for a renewed key would do nothing. But a session of 30 days that is renewed 100 times a second would keep
260 million of them. So a write with an expiry looks its key up, and takes the old timer away. A blind write over such a key still leaves one, since it must stay blind.

Timers that have fired get no deletes. The state has a horizon of timers, which the leader moves at each cut, and compaction drops all before it, mostly as whole tables.
A new leader starts from there, and repeats at most one checkpoint interval of lookups.

A backup holds only rows, so `restore` makes the timers again, 64 MiB at a time. Anything else that builds a cluster from an earlier state of a tree must do so too,
with `WithTimers`: the source's timers describe its newest state.

## Changing only the expiry

| Option | Verdict |
| --- | --- |
| A transaction that reads the value and writes it back | Each runs alone on its connection, and a session store sends one for every request. `INCR` with `EXPIRE` on a hot key would starve. |
| A row that holds only the new expiry | Every read would have to find two rows, and compaction to fold them. |
| **An op that the leader judges** | Chosen. The evidence carries a small value. A transaction that meets a conflict sends the op with its conditions, as it does an increment. |

A large value cannot simply get a second pointer: once its blob's ticket has closed, compaction may move the first and delete the blob (B2). So the receiving node
uploads it again. If a newer large value wins the race, the leader shares that one's pointer while its ticket is open, and otherwise refuses with `UNAVAILABLE`.

## Figures

**Unused.** One node under Callgrind took 10,000 `PUT`s, 10,000 `UPDATE`s with tokens, a checkpoint, 40,000 `GET`s and 100 pages of 1,000 rows. In millions of instructions, three runs each:

| | Whole process | Judging | Taking writes in |
| --- | --- | --- | --- |
| Before | 1,643, 1,646, 1,606 | 26.3 to 26.5 | 100 to 101 |
| With expiry, as first written | 1,698, 1,707, 1,679 | 28.5 to 28.6 | 125 to 126 |
| With evidence in a `std::vector` | 1,657, 1,661, 1,667 | 29.2 to 29.4 | 113 |

The guess was that the cost would lie in `PresentAt`. A point read takes 20 instructions more, and a scanned row 6. Nearly all the rest is in writes: a proposal is moved some forty
times, and each move destroyed inline evidence that was no longer plain bytes. What is left is about 1% of this mix, a third of whose requests are writes. The main job was not run.

**Used.** One node with two serving threads and a directory store, on a machine with a load of 110 on 32 cores, so trust the CPU times over the waits. Values have 200 bytes. Three runs each.

| Pipelined | Thousands a second | CPU, µs each |
| --- | --- | --- |
| `SET` | 86, 84, 96 | 9.2, 9.9, 9.0 |
| `SET ... EX`, mostly of new keys | 56, 68, 63 | 16.9, 15.1, 14.0 |
| The same again | 66, 72, 61 | 16.1, 13.4, 21.7 |
| `EXPIRE` | 68, 70, 59 | 13.7, 15.3, 15.6 |

| Keys due at once | Among keys that expire later | Seconds until all were deleted | CPU, µs each |
| --- | --- | --- | --- |
| 10,000 | 1,000 | 0.06, 0.05, 0.05 | 3.1, 3.2, 3.6 |
| 10,000 | 1,000,000 | 0.04, 0.09, 0.07 | 3.2, 3.2, 3.7 |
| 500,000 | 1,000 | 1.8, 2.2, 2.4 | 3.1, 3.4, 5.4 |

One `EXPIRE` took 8 ms for a value of 100 bytes, 18 ms for 64 KiB and 59 ms for 16 MiB, against 10, 20 and 46 ms for its `SET`. Those are medians of seven.
On an idle node, 40 keys ended at most 9 ms later than their lifetimes after the write's reply. Deleting from tables that only a distant store has was not timed.

connect-redis 9.0.0, and Keyv 5.6.0 with its Redis store 5.1.6, were run once against a node: setting, touching, listing, expiring and clearing all worked.

## What went wrong

- A third space took an empty generation from under 4 KiB to 4,488 bytes, which a test forbids. The counts of its hash index now have 32 bits.
- In one of 1,500 simulated seeds, a copy's upload said that the store was behind with large values, when the time had gone on its lookup and fetch. Any such failure now says that the value could not be copied.
- The first test of gaps passed with its planted bug on. A scan looks for a gap only after passing absent keys, and the test had none before the expiry.
- The gate that the seams put in the judge was not enough. A leader of release 0.4.0 skips a commit's new fields, and would have stored the value for good. So the receiving node asks too.
- The audit used `EXPIRE` as its example of a command that is left out.

No protocol between nodes changed, so there is no new model: a timer's delete is an ordinary conditional commit.
