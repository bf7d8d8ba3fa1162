# A node on a relative store stopped when the folder that it began in was removed

State: fixed

Cost: none

The independent test of the fix for [a moved store](moved-store.md) found it. That check looked the store up by an
absolute form of its path, which ran through the working directory. Removing that folder, or lacking the right to search
a parent of it, looked like a move. The check now uses the path as it was given, since Varve never changes directory.

`test_a_relative_store_outlives_the_folder_that_its_node_began_in` in `tests/e2e/durability/test_unsafe_stores.py` shows it.
