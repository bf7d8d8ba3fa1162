# After a purge of the package, a new install never started

State: fixed

A model-made test of the operator's tools purged the package and made a new cluster. The node refused it, since `postrm` had removed only the cache, and left
the note `confirmed`. It now removes that, and a deputy's `ledger`.

**Test.** `test_a_purge_leaves_nothing_of_a_node` in `tests/e2e/operating/test_installing.py`.
