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

Tests: `tests/e2e/test_no_journal.py`.
