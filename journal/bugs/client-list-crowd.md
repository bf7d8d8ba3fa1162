# A crowd of `CLIENT LIST`s takes memory that nothing counts

State: fixed

Cost: a list of over 128 connections waits its turn for memory as a large read does, and gets `OVERLOADED` after 40 s

**Found by** a model-made test of nodes under strain.

**How it shows.** When 7,000 connections each send one at once, a node with a bound of 1,160 MiB takes 2,268, and another client waits 13 s for a write. The cost grows with the square of the connections.

**Cause.** `ListClients` gathers a line for every client, and charges them to no budget. Any number of lists can be under way.

**Fix.** `ClientList::Gather` charges the reads' budget for each connection before it starts. If long names outgrow that, it keeps no more lines, and starts again with what it counted.
The same crowd now peaks at 78 MiB, and the other client waits 0.2 s.

**Not the same mistake.** 99,000 `INFO all` in one `MULTI` are charged reply by reply. With 64 MiB of buffers they get `OVERLOADED` in under a second. With 1 GiB, three such
transactions ran in turn, each with a reply of about 390 MiB. The node grew by 515 MiB, and a `PING` waited 0.11 s at most.

**Tests.** `test_lists_of_clients_keep_within_the_buffers` in `tests/e2e/limits/test_crowds.py`.
