# A paused process could name a root of the store that replaced its own

State: fixed

Cost: format: a new cluster's roots have its id in their names; one more get when a process first looks for a root

Found while fixing [old-node-on-restored-store](old-node-on-restored-store.md). Roots were named by number alone. A leader
that was paused between reading the id and deleting old roots, for as long as it takes to replace the store, would delete the new
store's roots of those numbers. One that was paused before a root's create, and killed before it could take it back, would leave a
root that hid the new store's. Neither was shown on real processes.

A cluster that this release makes now has its id in the name of every root but the first, which no node writes or deletes.

It was first left open, in the belief that an older store would need a search across two series of names. It does not: the store
that takes another's place is made by `init` or `restore`, so it is always a new one, and older stores can keep their names.
Only one older store that is moved into the place of another still shares them.

Tests: `test_no_name_that_a_sweep_deletes_is_in_another_store` in `tests/e2e/durability/test_own_store.py`, and
`OfAnotherClusterAreNeitherReadNorDeleted`.
