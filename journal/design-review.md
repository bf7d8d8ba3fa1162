# Reading the code against the rules

## The problem

The simulator finds what its draws reach and its checks look for. It draws no lease over 3 s, and runs
no RESP server. So the code was also read, rule by
rule, by a model that had written none of it. This is model-reviewed: no person has checked it.

Read line by line: `log`, `leader`, `cluster`, and nearly all of `layers` and the directory store. Also
the caches, the table cursors, the event loop, the server's connections and data commands, backup,
restore and `verify`. Not read: the block format, S3, TLS, the RESP parser, the connection commands,
HTTP, import and export. Nothing was run under a thread sanitizer for this.

## What was broken

Each was reproduced before it was fixed. The tests are in `tests/scenarios`,
except where stated.

| Rule | What happened | Fix |
| --- | --- | --- |
| W6 | **A write was applied twice.** A `PUT` with a `TOKEN` waited behind replies that its client did not read. A copy committed on another connection, and the key was overwritten. After 110 s the first copy ran, with its token forgotten, and put the old value back. | A connection that one request has held up for 40 s is treated as paused, so its waiting writes get `LAGGING`. Tested in `tests/e2e/limits/test_connections.py`. |
| F5 | A busy leader that pushed records but heard nobody still led after 10 s. Pushes overtook each read of the store, so followers never found an empty slot, which was their only sign that the log grew. | Steady pushes are a sign too. |
| F5 | With a lease of 1 min, followers slept for up to half of it before they looked at complaining. | They wake when a reply is overdue. |
| F7 | A leader with a clock an hour fast stepped the cluster to it during 1.5 s of isolation: after 1 s it was its own majority. | Nodes count for as long as collection waits for them, 10 s. |
| F6 | On a follower, a read of `-10ms` got `LAGGING` when records took 200 ms. Each probe's reply moved the timestamp on again. | A read keeps the earliest timestamp that it has worked out. |
| B3 | A 2 s failure of gets during a drain left the blob in the store for good, nine tenths dead. A value was given up after four quick tries. | A drain waits up to a minute. Failing the job would let one bad sector stop compaction. |
| W7 | A follower bounded its undecided writes, but expired ones stayed queued on its link. A link that took nothing, and still brought pushes, grew without limit. | The follower hangs up once the link holds more than its undecided writes could. |
| `STEPDOWN` | With no name it answered `OK` when the successor failed and the same node led again. | It answers `ERR`. |
| 4 s | `GETRANGE` makes two reads, and each had its own limit: 6.3 s with a failover and then a blob that would not open. | One limit, and 3.75 s. Measured by hand on two real nodes; no test keeps it. |

The first fix for F5 counted any recent record as growth. On reading it again, the first push after a
stall of the store would have drawn complaints against a healthy leader, so the pushes must be steady.

No interleaving was found that breaks O1, L1 to L6, F1 to F3, V1 to V6, W1 to W5, C1, B2 or G1.

## What remains

These come from reading. None was reproduced.

- **F7.** A node that has heard no leader since it started takes its election for a cold start, and
  steps to its own clock even if other nodes are live. So does a leader that nobody reaches in its
  first 2 s. Pins, tokens and history survive a step, but timestamps then run ahead of wall time.
  That was later reproduced as a wrong answer, and fixed: see `wrong-clocks.md`.

Three more were on this list, and have been fixed since.

- The 40 s for W6 applied to one request, so a deep pipeline that was read steadily but slowly could
  still outlast a token. A limit on the backlog's size would have refused bulk loads. Instead a
  backlogged connection notes each second how many bytes have reached its socket, which bounds the age
  of the request that runs next.
- A new leader swept at once what its first checkpoint condemned, so a node that was one pickup behind
  had to jump, and its writes got `UNKNOWN`. The leader now waits for such nodes too (G2).
- A large value had to be fetched within the 3.5 s of any read. The limit now grows with the bytes.

## Replacements

| Rule | Instead | Why it is as safe |
| --- | --- | --- |
| A large commit goes in a blob | It spans records | [Where the log lives](where-the-log-lives.md) |
| G1, for complaints | Deleted by age | The same |
| L3, fences are never deleted | Only those that ended an epoch are kept | The same |
| W1, W3, the leader looks keys up | The receiving node sends evidence | [Judging writes](judging-writes.md) |
| B2, the log closes each ticket | One timestamp closes all before it | [Tickets and collection](tickets-and-collection.md) |
