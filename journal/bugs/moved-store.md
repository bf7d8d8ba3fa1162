# Nodes went on writing to a directory that had been moved aside

State: fixed

Cost: One `stat` each time a node reads its store's id back.

A tester of the operator's tools found it. After `mv store store.damaged` and a restore to the old path, running nodes acknowledged writes into the moved directory, and a rolling restart lost them. Every request, the reading of the
id included, went through a descriptor that was opened at the start.

A get of a top-level object now first checks that the path still leads to that directory. If it does not, the id counts as gone, and the node acknowledges nothing more and exits. A look each second would have left a second of writes to lose.

Test: `test_a_node_acknowledges_nothing_in_a_directory_that_was_moved` in `tests/e2e/durability/test_unsafe_stores.py`.
