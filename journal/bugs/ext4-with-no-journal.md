# On ext4 with no journal, a power cut and `e2fsck` lost acknowledged writes

State: fixed

Cost: `init`, `serve`, `up`, `backup` and `restore` exit with 2 on such a disk, until it has a journal or `VARVE_ACCEPT_NO_JOURNAL=yes` is set.

A tester of the core found it, in 5 of 8 cuts of a new file system, and in none with a journal. With no journal, `fsync` writes no bitmaps or group descriptors. `e2fsck` then copies doubly claimed blocks into blocks that it takes for free, which belong to
folders that it has not yet seen. The documents called this safe.

The damage is done by the repair, so no order of syncs in Varve is a sure cure, and only a refusal is. The first attempt was a warning, because small virtual machines often have such a root file system, the project's own CI among them. That was no fix.

Every command that writes to such a store now refuses it, unless the operator accepts the risk. Commands that only read do not ask, so an existing store can still be verified and restored from. `demo` and `bench` accept it for their own nodes, whose data is made up, and
so do the test rigs. `up` does not, since it keeps its store.

The first form of the refusal also stopped the README's first example, in `/tmp`, on such a virtual machine. It protected nothing there, since the
machine empties `/tmp` when it starts. So a store in `/tmp` is let through, though not one on a volume that is mounted under it.
A `syncfs` after each create was considered in place of the refusal, and not tried: a later split of a directory's block, cut short, could still lose entries that were synced.

## A second way for the repair to lose records

With the risk accepted, the script for [a failed sync](failed-directory-sync.md) sometimes ended in `CORRUPT ... was confirmed, but is missing`, with no fault but the
cut. A shorter form cut the power just after a new store's first write. That gave the same error, or more often an absent key.

The confirmed records are on the disk before `e2fsck` runs. A deleted name need not be off it, and with no journal nothing orders that against the reuse of its inode. The
trial deletes its probes, and the log's folders then get their inodes. `e2fsck` finds two names for one folder, keeps the first that it meets, which may be the
probe's, and clears the one in `log/`.

| What ran before the cut | Cuts | Lost synced files in the repair |
| --- | --- | --- |
| Varve, no journal | 650 | 43 |
| Varve, with a journal | 122 | 0 |
| Varve with [a sync after each delete](../patches/sync-after-delete.patch), no journal | 193 | 3 |
| A script with no Varve that writes, syncs, renames and deletes in the same way, no journal | 280 | 9 |
| The same script, with a journal | 196 | 0 |

The counts show what can happen, not how often. A MinIO on the same machine was calling `sync`, which writes out every file system, and left nothing to repair in most cuts. A test of
power cuts should not run beside one.

The patch was not kept, since it adds syncs on every safe file system and does not make this one safe. The name that a file had in `.tmp/` goes stale in the same way, which would take a third sync in every create.
And one of its three losses came with doubly claimed blocks, as above.

Tests: `tests/e2e/durability/test_no_journal.py`.
