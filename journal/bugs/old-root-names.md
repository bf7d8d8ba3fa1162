# A paused process can still name a root of the store that replaced its own

State: open

Cost: none

Found while fixing [old-node-on-restored-store](old-node-on-restored-store.md). Roots are named by number alone. A leader
that is paused between reading the id and deleting old roots, for as long as it takes to replace the store, deletes the new
store's roots of those numbers. One that is paused before a root's create, and killed before it can take it back, leaves a
root that hides the new store's.

Both need the pause to begin within one round trip to the store, and neither touches a table, a blob or a record. Deletes
of roots come once in 256 checkpoints.

Two fixes were worked out on paper, and neither was built: numbering each cluster's roots from a base that its id gives, and
putting the id in their names. Either needs a search that spans two series in an older store, a plain root that stays as the
mark for older builds, a new `roots.pml`, and changes to the audit's checker.

Test: `test_no_name_that_a_sweep_deletes_is_in_another_store` in `tests/e2e/test_own_store.py`, expected to fail.
