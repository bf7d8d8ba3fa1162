# A directory that loses its last records is served in silence

State: open

Cost: none yet

**Found by** the review of known bugs.

**How it shows.** The log's last records are removed while no node runs. A new node, or one with no cache directory, then serves the values from before them.

**Cause.** Nothing else in a directory says how long the log was. The only witness is [each node's note](k5-lost-log-tail-is-silent.md), which trails by up to 100 ms.

**Why no fix can exist.** Put the whole store back to how it was before those records, and start a node with an empty disk. All that it can read is, byte for byte, what it would read had the
leader been killed at that moment. There it must serve, so here it does too. Marks in a directory would catch the loss of the records alone, for a second sync in each commit. They would bring no write back, and were not built.

**Test.** `test_new_node_serves_no_old_value_from_a_shortened_log`.
