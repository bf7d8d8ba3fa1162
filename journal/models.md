# Small models of the log, the roots and the lease

## The problem

The log's rules guard against interleavings that need two or three pauses in just the right places,
such as a candidate that sleeps through a checkpoint and a collection. A run of real processes will
almost never meet those, and a simulator meets them only by chance. A model checker meets all of them,
at a small size.

It proves only what it is asked, though. The models of release 0.2.0 all held while that release could
lose a write, because they assumed that the store never replaces a twin. So the models of sealed epochs
assume as little as they can. Any create may fail, land late, land again, and replace any object. Any
get or listing may leave out any object. Nodes outlive the store's power cuts.

Two trials, from a model-made review, came first: [one of the election](patches/seal-trial.pml) (14 million
states) and [one of the gate](patches/gate-trial.pml) (7 million). Both hold. Neither has collection, roots,
leases or a full store, and every hole below was in what they left out.

## The models

`model/store.pml` is the store, and `model/epochs.pml` has the steps of a campaign and a commit. The first
four models below run on those same steps. In 0.2.0 the lease's model took the log as given, and
so it could not have shown a write that is applied twice because a start was passed over.

| Model | Its promise |
| --- | --- |
| `log.pml` | A number has one winner. All nodes act on one history, which is durable, and which a new node finds. |
| `reads.pml` | A follower applies only that history. A proof, by the gate or by the store, covers every write acknowledged before the read arrived. |
| `lease.pml` | So does a lease or a lull, for as long as it lasts. |
| `writes.pml` | An acknowledged write is in the history once, and a refused one never gets there. |
| `roots.pml` | No search for the newest root gives a checkpoint older than one by which something was deleted. |
| `migration.pml` | Two migrating nodes, and a paused leader and candidate of 0.2.0, act on one history. |

All of these hold. Each search of the first four has a first leader besides its candidates, and two records in flight.

| Search | Size | States |
| --- | --- | --- |
| Log | 3 candidates, 5 slots | 3,571,795 |
| With rivals for a number | 3 candidates, 3 slots | 2,305,586 |
| With collection | 3 candidates, 4 slots | 4,786,648 |
| With rivals, and a power cut of MinIO | 3 candidates, 2 slots | 8,185,692 |
| The same, and collection | 2 candidates, 4 slots | 3,035,362 |
| With rivals, and three power cuts of a directory | 2 candidates, 4 slots | 1,496,718 |
| Reads, with collection | 2 candidates, 4 slots | 5,729,167 |
| Reads, with a power cut | 2 candidates, 2 slots | 1,445,246 |
| Leases and handovers | 2 candidates, 4 slots | 4,106,088 |
| The same, and a lull | 1 candidate, 4 slots | 397,228 |
| A forwarded write, sent up to twice | 2 candidates, 4 slots | 1,528,241 |
| Roots, with milestones and deletes | 2 leaders, 4 roots, 2 checkpoints | 7,307,593 |
| The same, and a power cut | 2 leaders, 4 roots, 1 checkpoint | 5,763,863 |
| Roots, with no milestone | 3 leaders, 3 roots, 1 checkpoint | 4,084,365 |
| Migration | 4 nodes, 5 slots | 583,513 |

With the 89 searches that must fail, `JOBS=2 model/check` took 131 s on a busy machine, and 221 s of CPU time. The largest
search needs 1.3 GiB. These larger ones were run once, as `MEMORY_MIB=14000 model/check ...`, and hold too:

| Arguments | States | Seconds |
| --- | --- | --- |
| `log -DPOWER_CUTS=1 -DRIVALS -DSLOTS=3` | 53,092,218 | 204 |
| `log -DCOLLECTION -DRIVALS -DSLOTS=4` | 20,327,292 | 57 |
| `log -DCOLLECTION` | 16,265,589 | 48 |
| `lease -DLULLS` | 16,394,498 | 43 |
| `writes -DSLOTS=5` | 6,757,686 | 14 |
| `roots -DLEADERS=3 -DROOTS=3 -DSTRIDE=4 -DPOWER_CUTS=1` | 31,635,660 | 112 |
| `roots -DROOTS=5 -DSTRIDE=2` | 5,708,006 | 17 |

## Holes in the first design

A model-made review found these on paper, while it worked out what to model. The election, the gate and the seal had
none. The first four were in the roots, which are the one place where two writers still contend for a name.
Each now has a variant that reproduces it.

| The hole | The cure | Variant |
| --- | --- | --- |
| A root was settled if it followed its writer's last *successful* create. So after a timeout one leader could send two settled roots with one number, and the older could land last. | Any failed create makes the next root unsettled. | `L10_FAILURE_UNSETTLES` |
| In a full store, a candidate could write roots once it had won its number. It had not applied the last records, so its root could replace a newer one by which the old leader had deleted. | No root before the start is confirmed. That is one rule fewer. | `L10_START_CONFIRMED` |
| A new leader could build on a root that MinIO had not synced. A power cut then left a gap, which hid all later roots. | It has a create answered, and then finds that root again or writes it itself. | `L10_NO_GAP` |
| A search for the newest root ended on a get's "not found". | It ends on `Exists`. | `L7_ROOT_BY_EXISTS` |
| A `RECENT` read took the end of the log from gets. We thought that the need for a growing log covered a false answer, but the next poll finds the very record, and takes it for growth. | The slot and the starts are found absent by `Exists`. | `F3_SLOT_ABSENT`, `F3_EVERY_START_ABSENT` |

Reading the code against the models found one more. The tailer took a start's slot as a lasting bound on the log's length.
But a start that is passed over can lie *beyond* the one that wins (the goal `START_PASSED_OVER`), so a node could
have called a sound store corrupt.

One step of 0.2.0 proved needless: a root's writer no longer searches on from its own root. That root may have
taken a deleted number (`DELETED_ROOT_WRITTEN`), but all later roots name checkpoints at least as new, so deleting by it is safe.

## What each variant shows

A model that cannot fail shows nothing, so `model/check` removes 63 parts of the rules in turn and demands a
counterexample. `model/check log -DWITHOUT=L3_GATE` prints the shortest trail, and `model/searches` has each one's arguments.

| `WITHOUT=` | What then happens |
| --- | --- |
| `O1_DURABLE_READ` | In a directory, a start confirms a record that nobody synced. |
| `L1_IN_ORDER` | A leader acknowledges past a record that never lands. |
| `L1_ONLY_CONFIRMED`, `L1_PUSH_OF_OWN_EPOCH` | A follower applies a record from beyond the seal, on sight or because another epoch confirmed that slot number. The first is also why a node that may not lead must campaign. |
| `L1_START_CONFIRMS_NOTHING` | A follower applies what lies before a start, and that start is passed over. |
| `L3_GATE`, `L3_GATE_AFTER_SYNC` | A deposed leader confirms a record that landed after the seal. Looking beside the write is not enough. |
| `L3_GATE_AFTER_START` | A winner confirms a start that was passed over. |
| `L5_CUT`, `L5_CUT_AFTER_SLOT`, `L5_CUT_IN_PROOF` | A candidate, or a `RECENT` read, takes a collected slot for the end. |
| `L6_CLAIM_FIRST`, `L6_NO_NUMBER_LEFT_OUT` | The old leader's gate is still open when the end is found, and it confirms more. |
| `L6_SLOT_ABSENT`, `L6_STARTS_ABSENT` | One false "not found" drops a confirmed record, or a whole epoch. |
| `L6_SYNC`, `L6_TAIL_EXISTS` | A power cut takes a claim or a record that the start rests on. |
| `L6_SAME_CLAIMS` | A power cut takes a skipped claim, the old leader confirms through the open gate, and a third candidate claims that number again. Only the nonce shows it. |
| `L8_ONE_CLAIM`, `L8_DOOR_ABSENT`, `L8_DOOR_FIRST`, `L8_OWN_CLAIM` | Two candidates win one number, so a start has two writers, against L2. |
| `L4_MILESTONES_STAY`, `L4_MILESTONE_BEFORE_DELETE`, `L7_MILESTONE_ABSENT`, `L7_MILESTONE_LAST` | A search takes a deleted root for an unwritten one. |
| `L7_ROOT_BY_EXISTS`, `L10_NO_GAP` | A search stops short of a root by which the log was collected. |
| `L10_GATE`, `L10_GATE_AFTER_SEARCH`, `L10_SETTLED`, `L10_FAILURE_UNSETTLES`, `L10_START_CONFIRMED`, `G4_SETTLED` | An older root replaces one by which the log was collected. |
| `G1_ROOT_BEFORE_DELETES` | The log is collected by a root that never lands. |
| `F1_FROM_FIRST_ATTEMPT`, `F1_ONCE_CONFIRMED`, `F1_REPLACES` | The leader holds a lease for longer than any record tells the candidate. |
| `F1_HANDOVER_ENDS`, `F1_NONE_AFTER_HANDOVER` | It keeps a lease, or earns one by a record in flight, while its successor skips the wait. |
| `F2_WAIT`, `F2_EVERY_UNCONFIRMED`, `F2_LAST_CONFIRMED` | A start is confirmed within the old lease. The last record's lease is not enough, since an earlier one may be longer. |
| `F3_GATE`, `F3_AFTER_ARRIVAL`, `F3_START_CONFIRMED` | A `LATEST` read is served by a deposed leader, or by a winner that has not applied the last records. |
| `F3_SLOT_ABSENT`, `F3_EVERY_START_ABSENT`, `F3_UNCONFIRMED_TOO` | A `RECENT` read misses a record, an epoch beyond a number with no start, or a last record that only its leader knew to be confirmed. |
| `F8_WITHIN_LEASE`, `F8_HOLD`, `F8_NO_HANDOVER`, `F8_FROM_PROBE` | A write is acknowledged while a follower relies on a lull. |
| `F11_CLOCK_COUNTS_FREEZES` | A frozen leader's lease outlasts the candidate's wait. |
| `W4_EPOCH`, `W4_DEADLINE` | A copy that was given up for dead is committed. |
| `W4_CONFIRMED_START`, `W4_CLOSED_GATE_IS_NO_VERDICT` | A node sends a write again or refuses it, and then a later winner takes on the record with the first copy. |
| `TWIN_THE_TAIL`, `WRITE_STOPPER`, `BID`, `LOOK_AFTER_BID`, `TWIN_THE_FENCE` | A migrating node disagrees about a slot with an old node, or with another migrating node. |

Three more variants remove an assumption, and so mark the design's limits.

| `WITHOUT=` | The limit |
| --- | --- |
| `AT_MOST_ONE_CUT` | On MinIO, one power cut takes a record that a candidate has read, the old leader sends it again, and a second cut takes it just before the start. The new leader then confirms, and may acknowledge, a record that the store lacks. |
| `CREATES_OUTLAST_LATER_DELETES` | A candidate cannot sync a full MinIO. If it deletes by an unsynced root, a power cut must not keep the deletes and lose the root. |
| `TWINS_ARE_NOT_REPLACED` | Until its log is closed, an old store is only as safe as 0.2.0 made it. |

The first two were later closed, by [stamps](bugs/two-power-cuts-in-an-election.md) and [anchors](bugs/full-minio-loses-its-root.md).
`L8_ONE_CLAIM` is also what a network that duplicates a claim can do, on a store that replaces it. And each variant that lacks a
look for something absent is what a false answer from `Exists` can do.

The last 23 searches each have a `GOAL`, such as a replaced claim or a lease behind a closed gate, and must reach it.

## What failed

The first version made each send of a record a step. The plain log took 17.6 million states, and with collection or a power
cut it passed 23 million and 4 GiB without finishing. Roots, with a searcher that took its own steps, did not finish in 90 s. The cure
is to keep only the worst case, where one behaviour allows all that the others do. A leader has always sent all that it may. A searcher
is an invariant over every root that it could have seen. A create lands only as it is first seen, and a collected record may look either way, so
neither late copies nor deletes are steps.

That last saving hid a real case at first. The candidate's second look at a record asked whether it was shown, and did not let
it land again. We noticed only because two power cuts, which were known to break the rules, held. So the known limits are searches too.

Variants were searched breadth first, for short trails. Spin then stores the states inside atomic steps, and one goal of the migration
passed 18 million states, where the whole model has 0.6 million. They now go depth first, unless a trail is asked for.

## What they leave out

- Clock drift and its margin: all clocks tick together.
- Damage, and the listing's veto. Safety does not need that while `Exists` is right, so it is a second defence.
- More than one power cut of MinIO, even in separate campaigns. With three candidates and a cut, reading the log before the claim.
- The sync of a new directory's parent.
- The contents of checkpoints, and the collection of tables and blobs.
- In the migration: leases, collection, power cuts, and nodes older than 0.2.0.
- Liveness. A full store is only a create that fails. The simulator and the fault run show that the cluster recovers.

The models of fences, twins and bids, which older entries of this journal cite, are in commit 8884255.
