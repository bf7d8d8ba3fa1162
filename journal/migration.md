# Migrating a log to format 3

## The problem

Sealed epochs stop a deposed leader by its gate: it looks for the next claim after each record. No earlier build knows of claims.
It stops only at a slot that is taken, and it stands for election at any slot that is empty. So if the new release just read the old
log and claimed a number, a paused old node would go on acknowledging writes that nobody reads. Its sweeps would then delete
the new cluster's tables.

Three builds have written stores: 28b78c3 and c7f69b5, which both call themselves 0.1.0 (format 1), and 8884255, which is 0.2.0
(format 2). Their roots, manifests and tables can be read as they are. Only the log needs a migration.

## Options

| Option | Verdict |
| --- | --- |
| A `varve migrate` command | Not built. It is a step to forget, and it would need all the same code. |
| Rewrite the old log, or checkpoint it first | Not built. It needs room in proportion to the log, and has more half-done states. |
| Teach the tailer both formats | Not built. Fences and twins would stay on the main path for good. |
| A version 3 record in the first empty slot | Not built. 0.2.0 takes a twin that it cannot read for its own, so on a store that replaces objects its leader would win the slot too. |
| An old fence to an epoch with no leader, then a version 3 record there | The first plan. It has the same flaw one slot later: a candidate that read no twin, and whose fence replaces the record, leads. |
| The same objects, with the version 3 record first | Chosen. Nobody can reach its slot before it is there, so it is never contested. |

A starting node does all of this, in `src/migration`:

1. It reads the log from the root's cut into memory. A twin outranks its slot, absence comes only from `Exists`, and a listing may veto the end.
2. It waits until the log has stood still for the last record's lease, plus 5%.
3. It writes the twins of unconfirmed records, the *stopper* (the version 3 record) and its twin, a bid, the closing fence and its twin.
4. It reads the end again, and checks that no root has a later cut.
5. It applies the records. Elections go on with sealed epochs.

Every node writes the same bytes, so no node is the migrator, and one that is killed leaves nothing to undo. The price of writing
the stopper first is that an old node may still win the slot, and the stopper is then litter. Old builds take it for a later epoch,
so 0.1.0 elects no further leader. A store is therefore past going back once a new node has written to its log.

## Wrong guesses

**An old root counted as settled.** The new leader could then collect the log up to that root's cut. But an old candidate judges a
collected slot by the root's *floor*, which may be lower, so its late fence there would have won. We found this by reading. An old root is now
unsettled, so a root that old nodes refuse comes before any delete.

**Keeping the fences seemed enough.** A real candidate of 28b78c3 [acknowledged a write](bugs/paused-first-release-leads-again.md) after
300 checkpoints.

**An old leader writes at most one more root**, as L10 assumes of a deposed leader. It can write several, since it has no gate, and so can an old
candidate in a full store. But each directly follows a root that it could read. So an old root takes the place of a settled one only if the
store replaces two roots in a row. The old builds did not survive one.

## Checks

`tests/e2e/try_old_nodes.py` runs the real old builds under load, on a directory and on MinIO. Each case ends by looking for every
acknowledged write, and by `verify`. None was lost.

| Old node | 8884255 | c7f69b5 | 28b78c3 |
| --- | --- | --- | --- |
| Leader and follower, paused with writes in flight, for 0 or 300 checkpoints | Shut out | Shut out | Shut out |
| Started afterwards | Shut out | Shut out | Shut out |
| Candidate with its fence in flight, to the last slot or an earlier one, for 0, 3 or 300 checkpoints (MinIO only) | Shut out | Shut out | Shut out, since that fix |
| Leader that keeps running | Waited for | Waited for | Waited for |
| Leader frozen with its clock | Shut out | No write, but a stale `GET` | No write, but a stale `GET` |
| It filled a disk of 64 MiB (directory only) | Migrated | Migrated | Waits for room |

`tests/migration` kills a node at each of the nearly 400 requests from its start until the old log is collected, with and without a power cut.
It also races 0.2.0's requests against two migrating nodes for 400 seeds, while every create of the last slot replaces the one before. We removed nine
rules one at a time. Tests caught seven, and were tightened until they caught the 5% and the unsettled root too.

The fuzz target `old_log` soon made `verify` overflow, by a stray record whose epoch had the highest number. Such names are now ignored.
After that, 36,051 inputs found nothing.

With a log of 5,004 records and 26 MB on a directory, the first write was acknowledged 1.64, 1.70 and 1.97 s after the start, by the
`check` build on a busy machine. A restart of 0.2.0 took 1.47, 1.50 and 1.52 s. Both wait 1.05 s for the lease.

## What is left

- A leader of 0.1.0 that was frozen with its clock serves stale reads until its next record fails. It asks nobody before it
  answers, so nothing that another node writes can stop it. The same goes for 0.2.0 with a `--trust-clock` that is wrong.
- Old nodes are stopped only as well as their own protocol stops them. A leader of 0.1.0 acknowledges a record that replaces
  the fence, and one of 0.2.0 needs to replace the twin too, and to miss the stopper in a listing. The new cluster's log stays whole once it has a start, since that outranks both.
- A store that 28b78c3 filled may have no room, no filler and no garbage. Release 0.2.0 had no leader there either, but it did start, and now a node
  waits. Likewise a node now exits if the old log is damaged, where it used to serve the timestamps before the damage.
