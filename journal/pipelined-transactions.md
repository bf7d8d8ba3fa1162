# Letting pipelined transactions overlap

Node's clients send a whole application's commands down one connection, and `multi().set().set().exec()` is their usual way
to write two keys. Every `MULTI` waited for all before it, and every `EXEC` for a commit of its own. So a connection managed one
transaction for each round trip to the store. The least possible is the time of as many `COMMIT`s, plus the parsing of two more commands.

## Options

| Option | Verdict |
| --- | --- |
| Run several general transactions at once on a connection | Each reads at `LATEST` and may start again after a conflict, when later ones have committed. That breaks the order (W5). |
| Commit blindly, and read the replies from the state just before, as a contended transaction does | An increment of a value that is no number refuses the whole commit, and it is then too late to run it again in order. A failed read would also turn a plain success into `UNKNOWN`. |
| **Overlap only those whose replies follow from the verdict** | Chosen. Such a transaction is a `COMMIT`, so order, shedding and the late-write guard need nothing new. |

`SET` and `MSET` always answer `OK`. A `DEL` answers with its own count, but a receipt has one number for the whole commit. A list of
results would have grown every verdict in the log. Instead each deletion says what it counts for, and each command's are worth a
different power of two, so the one number holds 63 bits of counts. The judge gained three lines.

`MULTI` and the queued commands have fixed replies, so while they wait behind earlier requests they are only a count.

Increments, conditions and reads still run alone. Overlapping them needs a leader that returns a result for each op, and lets one fail
while the others apply.

## Figures

A client sent 2,000 transactions, or 2,000 commits of the same two keys, to the follower of two nodes, and read all the replies.
Values had 100 bytes, and the store was a directory. The machine was very busy, so only the ratios mean much. Times are in ms: the median and
the range of nine runs, or of five on the delayed store. *Before* is one run.

| | Commits | Transactions |
| --- | --- | --- |
| Before, two `SET`s | 63 | 19,398 |
| Before, a `SET` and a `DEL` | 38 | 16,306 |
| After, two `SET`s | 29 (22 to 74) | 24 (21 to 34) |
| After, a `SET` and a `DEL` | 25 (23 to 38) | 26 (18 to 38) |
| After, two `SET`s, on a store 20 ms away | 69 (63 to 97) | 68 (62 to 71) |

## A wrong guess

I first bounded an overlapping transaction by its commands and words alone. A test of memory then showed that 4 MB of keys were copied
without being charged for. One with over 64 KiB of keys now runs alone, and waits for room as before.

## Under faults

Three clients sent such transactions in pipelines of 100, while leaders were killed and paused, until the epoch was 10. 43,400 committed, 400 got `NOLEADER` and 100
`UNKNOWN`. Read back afterwards, each had applied whole or not at all, in its connection's order, and as its reply said. This was one run of a script that was not kept.
