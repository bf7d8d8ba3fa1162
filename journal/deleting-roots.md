# Deleting old roots

## The problem

Each checkpoint writes a root, and roots were never deleted: a node finds the newest by asking for the next number,
and a deleted root would look unwritten. So an idle cluster added 1.05 million a year, 4 GiB on a file system,
and a full store of 64 MiB lost its reserve to them in a few days.

## Options

Compared on paper. Only the last was built. The counts are calculated, for the default settings.

| | Roots a year, idle | Why not |
| --- | --- | --- |
| Checkpoint an idle cluster only every 4,096 heartbeats | 31,000 | A start replays them all, about 2.6 s from a store that takes 20 ms. They take 16 MiB on a file system, four times a small store's share for the log. One write in each interval brings the million back. |
| Go on with checkpoints, but write fewer roots | The same | Only a root lets the log go, so it comes to the same. |
| Keep the last few, and list to find the newest | None | L5 would need a listing for each empty slot. A directory's listing is not atomic, and a deposed leader's late create brings a deleted root back. |
| Delete in order, and check that the known root is still there | None | The same late create makes an old root look like the newest. |
| Milestones at several levels | A few | One more get in turn for each level, several times in each failover |
| **Keep one in 256 as a milestone** | 4,100 | |

A root is deleted only once the next milestone exists, and milestones stay. So if a root is missing, and *after
that* its milestone is missing too, the root was never deleted. That takes no clock, no listing and no order among
deletes, and it serves busy and full stores as well as idle ones. It costs one more get for each search. Cuts, the
horizon and the length of a replay are as they were.

At most 255 roots wait for their milestone, 1 MiB on a file system. With 1,024 to a milestone they would take all of
a small store's share for the log. The leader lists the roots once for each milestone, and once when it takes
over, which also clears those that 0.1.0 left. That runs beside the other sweeps. At first it was a part of them, so
nothing else was collected until the last of a million roots had gone. Backup stores keep all theirs.

## Checks

`model/roots.pml` has two nodes that search and write, creates that land late and often, and deletes. With four
roots and a milestone in every three, it holds in 1,599,210 states. With six roots it did not finish in 100 s on a busy
machine. Each of five removals gives a counterexample: deleting milestones, deleting before the milestone, not looking
for it, looking for it first, and trusting a root that one has just created.

The last of those was in the code. `Publish` remembered its root before it searched on, so if that search failed, a
second try would have returned a root that had only come back from the dead.

A simulated run seldom reaches a milestone, so two scenarios run 1,100 checkpoints instead. We also ran 3,000 seeds
once with a milestone in every four roots. One failed, 93002022: a pipelined read, whose gets of tables were being held, was
answered after 4.1 s. We saw no link to roots, but did not find the cause.

## What is not solved

Milestones still add 16 MiB a year. Release 0.1.0 cannot start on a store whose roots have been deleted: it finds
root 1, whose manifest is gone, and waits without saying why. We ran it, and it served nothing and changed nothing.
