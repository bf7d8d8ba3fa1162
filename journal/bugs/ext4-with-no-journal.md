# On ext4 with no journal, a power cut and `e2fsck` lose acknowledged writes

State: open

Cost: none

A tester of the core found it, in 5 of 8 cuts of a new file system, and in none with a journal. With no journal, `fsync` writes no bitmaps or group descriptors. `e2fsck` then copies doubly claimed blocks into blocks that it takes for free, which belong to
folders that it has not yet seen. The documents called this safe.

The damage is done by the repair, so no order of syncs in Varve is a sure cure, and only a refusal is. That was not made, because small virtual machines often have such a root file system, the project's own CI among them, and the quick start, `demo` and the
main job would all stop working there. Commands that write to such a store now warn, and the documents call it unsafe. That is not a fix.

Test: `test_ext4_with_no_journal_is_refused` in `tests/e2e/test_unsafe_stores.py` is expected to fail.
