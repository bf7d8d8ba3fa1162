# A crowd of `CLIENT LIST`s takes memory that nothing counts

State: open

Cost: none yet

**Found by** a model-made test of nodes under strain.

**How it shows.** When 7,000 connections each send one at once, a node with a bound of 1,160 MiB takes 2,268, and another client waits 13 s for a write. The cost grows with the square of the connections.

**Cause.** `ListClients` gathers a line for every client, and charges them to no budget. Any number of lists can be under way.

No fix has been tried.

**Test.** `test_lists_of_clients_keep_within_the_buffers` in `tests/e2e/limits/test_crowds.py`. With 900 connections it shows growth far past `--client-buffers`, but neither the stall nor a breach of the whole bound.
