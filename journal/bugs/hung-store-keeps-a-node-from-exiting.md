# A node whose store's directory hung did not exit

State: fixed

Cost: a thread that wakes once a second

**Found by** a model-made review, from reading, and then shown on real processes.

**How it showed.** After SIGINT the node logged "stopped", and stayed until the hang ended. Further signals did nothing.

**Cause.** Destroying the store joins its threads, which were stuck in calls on the directory.

**Fix.** A node that has begun to stop exits after 5 s at most, with the code that it would have had. The disk cache leaves its threads behind instead, but the store's would later reply to event loops that are gone.

**A second half.** A starting node opens the directory on the thread that takes signals, so only SIGKILL ended one whose very first call hung. Another thread now ends the process once SIGINT or SIGTERM has
gone untaken for 5 s. Opening the store on another thread was considered, but the same thread also looks at the cache directory, the certificates and the environment's file, and any of them can hang.

**Tests.** `test_a_node_exits_though_its_store_hangs` and `test_a_node_exits_though_its_store_hangs_as_it_is_opened`, in `tests/e2e/availability/test_hung_disk.py`.
