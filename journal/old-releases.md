# Only the release before this one runs beside it

**Problem.** A model-made triage traced twelve open bugs to nodes or tools of 0.3.0 and earlier running beside current ones, or to guessing where their log ends.
Each fix so far had added a special case: a second dial without the password, deadlines rewritten for an old leader, a wait after the old `takeover`.
CI ran none of those programs. It rolled only to a mock of the next release, which broke the build whenever a message gained a field.

**Decision.** Peers speak version 7 or later, and the special cases are gone. CI builds 0.4.0 from the history and rolls a cluster from it, back, and forward.
Every release's stored data still opens.

## Where an old log ends

Releases before 0.4.0 left no marks, and MinIO may report an object as missing that it still has.

| Option | Verdict |
| --- | --- |
| Believe a miss between clean reports of the drives, as 0.4.0 did | Lost 3 rows behind a proxy that hid the reports, and stalled while a drive was away that hid nothing. |
| An offline step for every old store | Safe, but a directory and Amazon's S3 prove absence, so it would cost their operators a step for nothing. |
| **An offline step only where a store can miss** | Chosen. The operator's timestamp is a witness from outside the store. |
| A tool of its own, which also logs the store's place and raises the format | Both need a leader's batch. The first new leader logs the place, and `UPGRADE 4` raises the format. |

`varve upgrade` is a takeover with one more assurance. It leaves a vacant epoch with latches, so nodes need one rule: on such a store, exit at a tail that has none.
It also replaces `--panel-is-dead`, which said the same thing, that the old nodes are stopped.

The timestamp is checked before every step of the campaign, and not once. The tailer can go back if a record vanishes between two reads.

A store that was copied to MinIO from a directory has no latches either. `takeover --store-has-moved` still takes it on clean reports of the drives.

## What stays

| Kept | Why |
| --- | --- |
| The closing fence of a log of format 1 or 2, its model, and the fences that collection spares | A directory is converted on nobody's word, so these are all that stops an old node. The spared fences are also the only evidence that an old cache's note can be checked against. |
| The wait for an old leader that still writes | The same |
| `no_old_peers` and `ended_panel`, which are written and never read | 0.4.0 reads them. |

## What is left

- In a directory or on Amazon's S3, a store of 0.3.0 or earlier names no place. If it is copied before its first upgrade, the original and the copy can both be started.
- A node of 0.2.0 or earlier that is paused through the upgrade, against the manual, can still give stale reads.
- Until `UPGRADE 4`, the `takeover` of 0.3.0 still opens the store, and does not wait for deputies.
- `--through` is the operator's word. With too early a timestamp it proves only that much.

## Trials

A real build of 0.3.0 ran three nodes, with and without deputies, in a directory and on MinIO, and was stopped cleanly or killed: eight runs.
In each, `upgrade` refused while the old cluster ran, every one of 200 writes was there afterwards, and a node of 0.3.0 exited after `UPGRADE 4`.
On MinIO a new node exited with the upgrade step. In a directory it logged that step, and made no link.

**A find on the way.** Several scenarios turned their store into a MinIO after the first election, so they ran an epoch with no latches, which no cluster of 0.4.0 has.
They now have latches from the start, and pass, but for `TooSlowMinio`, which is now expected to fail. With latches and 1.1 s for each request, its writes get `UNKNOWN` even after the lease is raised.
