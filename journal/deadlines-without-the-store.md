# A deadline that does not wait for the store

**The problem.** The Python client gave every write a `NOTAFTER`. While one is out, only the store's date can show that it has not passed, so every fresh read asked the store, deputies or not. On a store 25 ms away `LATEST` took 30 ms, and a stall of the store failed reads.

**Why `NOTAFTER` cannot be made quick.** Suppose that no request to the store lies between the last read that lacks a write and the first that has it. Freeze every node with its clocks just before the first of these, until the client has given up. No node can tell. So either reads ask the store, or some node's clock is trusted.

**The decision.** `NOTAFTER` keeps its promise. `MAXTS` trusts that one member of the panel was not frozen, and its timestamp settles it even if all were (rules M1 to M3).

| Option | Verdict |
| --- | --- |
| Ask nobody the time for `MAXTS` | The first trial. In `model/deadlines.pml` a leader that is frozen alone then commits a write after its call has ended, which is a far likelier fault than a frozen panel. |
| A vouch between the write's arrival and its verdict, which counts only if no deputy's clock has gained on the leader's | Chosen. It costs one trip to the deputies, shared by the writes that wait. A refused vouch falls back on the store, whose date then feeds the rules that `NOTAFTER` already had. |
| Carry the deputies' clocks into `LostTime` and `DueWrites` | Not built: a third clock in two places, for the same answers. |
| Skip the store's date with no panel too | It would save a small cluster one request of four, and give a lone frozen leader's clients a weaker promise than before. Not taken. |
| Hold only the reads of keys in flight | Not built. By calculation, 12 to 17% of the peak's fresh reads name such a key. |

A deputy's lead is taken from its best answer before the last look, and compared with the most that a new answer allows. So a delay can raise a false alarm, which costs a look, but cannot hide a freeze.

The Python client also holds back its later *writes* after an unsettled one. Otherwise both could wait in a frozen leader's sockets, and the older land on the newer.

## Measurements

Four nodes with two deputies, a tenth of the peak, 200,000 rows, `blob_server --delay-ms 25 --tail 4`, 15 s a run, three runs of each in turn. One build, so only the deadline differs: **this is a change of the load, not a gain of the server.**
Everything shared four cores of a machine that was overloaded, and every run was void for a late generator. Trust the counts. Reads of the past need no proof, so they show the machine's own delay.

| `--deadlines` | Store requests a second | `LATEST` p50, ms | Reads of the past, p50 | Writes, p50 |
| --- | --- | --- | --- | --- |
| `notafter` | 1,284, 1,349, 1,034 | 45, 34, 61 | 16, 4.0, 25 | 186, 170, 215 |
| `maxts` | 484, 525, 509 | 10, 28, 24 | 9.1, 23, 21 | 141, 188, 174 |
| `none` | 502, 460, 519 | 7.3, 2.8, 20 | 5.9, 1.8, 18 | 133, 133, 162 |

So `MAXTS` costs about what no deadline does. The target for `LATEST`, a p50 of 1.2 ms and a p99 of 3, could not be judged on this machine.

**A stall of 5 s,** in which each request that begins takes 5 s. Release 0.4.0 failed 94,000 to 111,000 fresh reads in each of three runs. With `MAXTS` none failed in six.
In five of those six, a follower deposed the leader about 1.5 s after the stall, while its creates from within it still hung, and the p99 of `LATEST` was 0.6 to 1.1 s. That happened in one of three runs of 0.4.0. The cause was not traced further.

**Beside the Python client,** with four writers and four readers in a closed loop, through the same stall, three runs each:

| | `LATEST` p50, ms | Longest | Reads that failed |
| --- | --- | --- | --- |
| By default | 0.6, 0.6, 0.6 | 10 ms | None of 30,005 |
| `strict_deadlines=True` | 34, 35, 34 | 3.5 s | 52, 10, 13 |

Its deadlines are about 5 s off, so a longer stall stops fresh reads, well before the panel's 30 s. That is the price of a `LATEST` read settling the write.

**A wrong guess.** The model passed, and [a read at a thaw](bugs/read-passes-a-write-judged-after-a-thaw.md) still missed an overdue write, since the model held up more reads than the code did.
