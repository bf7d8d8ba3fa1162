# A node whose store's directory hung did not exit

State: fixed, once the node has opened the directory

Cost: none

**Found by** a model-made review, from reading, and then shown on real processes.

**How it showed.** After SIGINT the node logged "stopped", and stayed until the hang ended. Further signals did nothing.

**Cause.** Destroying the store joins its threads, which were stuck in calls on the directory.

**Fix.** A node that has begun to stop exits after 5 s at most, with the code that it would have had. The disk cache leaves its threads behind instead, but the store's would later reply to event loops that are gone.

**What is left,** from reading. A starting node opens the directory on the thread that takes signals, so only SIGKILL ends one whose very first call hangs.

**Test.** `test_a_node_exits_though_its_store_hangs` in `tests/e2e/availability/test_hung_disk.py`.
