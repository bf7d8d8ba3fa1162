# What holds up reads at a far pickup

## The problem

With the store 25 ms away, the reads' p99 was 13 to 15 ms, but 42 to 117 in the worst second. [Most of the worst seconds](where-the-time-goes.md#near-and-far-at-full-size-at-f1ebd51d) had a pickup, and the leader was worst.

The guess was that a node adopts a checkpoint before the owners hold its last tables, so that its readers wait for the store. The leader would suffer most, since it owns nothing, and stops asking an owner that was late once.

## The trial

[One patch](patches/pickups-await-owners.patch) on dd5d5e05 logs each pickup, each load of a block that takes over 20 ms, each reader that finds an owner without the unit, and each turn over 10 ms. It also has three changes behind switches:

1. A pickup waits until each new unit's owner has it.
2. It loads the hash indexes of other owners' new tables first, and is spread by the bytes of all new tables.
3. The leader asks a late owner for small pieces all the same.

These are four single runs of 70 s, in this order, with 40 million rows and 20,000 documents on a quiet machine of 32 cores. The first two share a seed, as do the last two. Waits are in ms. Nothing failed, and no answer was wrong.

| | None | 1, 2 and 3 | None | 1 and 2 |
| --- | --- | --- | --- | --- |
| Reads: p50 | 3.3 | 3.1 | 2.9 | 2.9 |
| p99 | 18.4 | 13.7 | 12.5 | 11.9 |
| p99.9 | 34 | 27 | 23 | 24 |
| The worst second | 40 | 33 | 31 | 31 |
| Writes: p50, p99 | 154, 260 | 145, 244 | 145, 260 | 143, 244 |
| Readers that found an owner without the unit | 218 | 678 | 77 | 362 |
| Times that the leader passed over a late owner | 0 | 0 | 0 | 0 |
| Loads over 20 ms on the leader, and on all followers | 371, 706 | 1,644, 436 | 859, 176 | 726, 375 |
| The longest busy turn of the leader's protocol or proofs thread | 70 | 92 | 118 | 143 |
| Cores that the host withheld | 0.02 | 0.07 | 0.03 | 0.02 |

**The changes gain nothing that these runs can show, so they were not kept.** The two runs without them differ by more than either pair does. No run had a second as bad as the earlier 42 to 117, so the trial says nothing about those.

## What the trace showed

- **The guess was wrong.** Of 24 million reads in a run, a few hundred waited for an owner's fill, and the worst seconds of three runs had none. Where the trace shows them, they came with a step of compaction or with ranges that moved, and waiting for the owners did not remove them.
- **The worst seconds are bursts of work on all nodes at once.** The median node had a p99 of 24 to 30 in the worst second with a pickup, and turns of over 2 ms did 3 to 5.4 s of work in it. Waiting for locks or disks took about 0.1 s at most, on all nodes together.
- **In three runs that second had five or six long turns on the leader,** of up to 92, 118 and 143 ms, in which its protocol or proofs thread was running. It happened at about one flush in six.
  What it ran was not found. Two and four nodes with small data showed no such turn at a flush, whether with the peak's documents or with about half its writes.
- **The leader's own readers stall without a pickup too.** In one second its p99 was 103 against 14 on the next node, with serving turns of up to 32 ms. A sixteenth of the reads is enough to set the p99 of all.
- **Calm seconds have a p99 of 8 to 12,** against the floor's 1.6. So no change to pickups could hold the peak on this machine.

## What to try next

1. Profile the leader's protocol thread at full size, and keep only the samples from its turns of over 50 ms.
2. Give the serving threads room, by routing conditional writes to the owners of their keys.
