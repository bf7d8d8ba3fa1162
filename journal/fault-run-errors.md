# A cause for every error in the fault run

## The problem

The checker accepted `UNAVAILABLE`, `LAGGING`, `NOLEADER`, `OVERLOADED` and `UNKNOWN` at any time. With G2's
wait and V6's retry both removed (`read_trips_over_collection`), reads failed on collected tables, and every
promise held. Reading the checker for more such holes gave these:

| Hole | Now |
| --- | --- |
| A request that named a large-value key had no time limit | 4 s, and 0.5 s for each MiB in the request and reply. A read that failed is allowed for the values that it would have got. |
| Any pause of the node, however short, restarted the 4 s | Only the pause itself is taken off |
| `DIGEST`, `CHECKPOINT` and `STEPDOWN` could go unanswered | 30 s. The docs give no limit, so this is the run's own. |
| A refused `STEPDOWN`, and `NOPIN`, were not timed. The refusal needed no cause. | Both are timed, and the refusal needs another fault |
| `TOOOLD` and `CONFLICT` passed on commands that the oracle did not follow | `DIGEST` and `SCAN` are held to the horizon. Other commands may not get them. |

## The rule

`troubles.py` turns each fault into spans in which a node may lack a leader, a growing log, the store's answers
or room. `judge_errors.py` says which lack explains which word on which request. A follower's fault explains
nothing on another node, a partition does not explain a failed `RECENT`, and nothing explains `LAGGING` at a
timestamp that the node has applied. Nodes ride out short faults, so the trouble or the wait must have lasted 1.5 s.

When does a trouble end? In four runs of the old checker, the last error came this long after the fault was undone:

| Fault | Last error |
| --- | --- |
| A pause of 7 to 11 s | 0.2 s |
| A partition of 2 to 8 s | 1.0 s |
| A stalled or full store | 1.3 s |
| The store's replies dropped for about 3 s | 2.9 s, which fits TCP's doubled wait |

- **One fixed window** would have to fit the last row at its worst, which is as long as the cut. Faults come
  about every 4 s, so it would cover most of the run.
- **A window for each kind, fitted to that table,** would rest on luck on a busy machine.
- **Until every node is seen to serve** needs no guess, but would excuse a recovery of any length.

The checker takes the earlier of two ends. One is 1 s after every node has committed a write and served `LATEST`.
The other is 4 s after the fault was undone, plus the length of the cut if packets were dropped. For the nodes
that a leader's fault spared, it ends 1 s after a successor is seen.

The machine's own disk can be a fault that nobody dealt. The harness times a small sync beside the store ten
times a second, and one of over 0.5 s counts as a stall of the store. The report prints the total. It was 0.7 s
in one run, and nothing in the others, at load averages of 70 to 110 on 32 cores.

## Making the planted bug show

| Workload | Runs that caught it | Failed reads in each |
| --- | --- | --- |
| As it was, with the new checker | 2 of 3 | 1 |
| Cold rows, read all the time, and a follower whose disk cache is wiped while it is paused | 2 of 4 | 5 or 6 |
| The same, with every node's disk cache wiped | 6 of 6 | 2 to 9 |
| Cold rows that are only written, and four scans of them sent to the paused follower | 14 of 14 | 3 to 12 |

Tables are copied to every disk, so a read seldom reaches the store. Wiping only the paused node was not enough,
since its peers keep a replaced table for 10 s. Steady readers warmed the rows that were meant to be cold. The last
row is the fault `pause-and-wipe`, which a test runs with the bug on, in 20 s.

## What it found

- **A write inherited the time of the writes before it.** Behind a 32 MiB write that was answered early, a small
  one could wait 19 s. This came from reading the code to learn the limit, and a scenario confirmed it.
- **A read gave up on a late pickup after 1 s,** with 2.5 s left. Also found by reading, and confirmed by a scenario.
- **Uploads failed with "No such file or directory"** as a stall ended, in two runs with wrong clocks. That fits
  temporary files being swept by the wall clock. The checker tells it from the stall by its text.

## Wrong guesses

- "`SIGSTOP` takes effect when it is sent." On four crowded cores a node began four scans that were sent 0.2 ms
  later, and rightly gave up on them when it woke. The harness now waits until the kernel reports the stop.
- "No fault loses an object, so no error may say that one is missing." A leader lost the store's replies for 3.2 s.
  Its successor collected its tables, and ten reads learnt of that with no time left to try again. That is excused
  only on the node that was held up, and only for a read that waited.

## Limits

- An upload's `UNAVAILABLE` is excused by any trouble on its node. A node that was behind uploads under a ticket
  that is already closed, and reports that with the same word.
- Starving the nodes of processor time, but not the clients, is not measured, and would be reported as an error.
