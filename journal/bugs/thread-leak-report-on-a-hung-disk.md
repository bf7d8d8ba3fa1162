# TSan now and then reported a thread leak when a node stopped on a hung disk

State: not a bug of the product, and the test is mended

Cost: none

**Found by** a developer, in the tests of real clusters under TSan, with 14 at a time on 3 cores.

**How it showed.** In `test_a_node_stops_and_starts` the node exited with TSan's code 66, once in about 45 runs.

**Cause.** A node must exit although a thread is stuck on its cache disk, so it leaves the cache's threads behind. They are joined one after
another, newest first, and those older than the stuck one end without being joined, which TSan reports. Usually the oldest takes the first
read, so there are none. On a busy machine another may be ready sooner. A read that hangs and ends before the one that stays hung
gives the report every time.

**Fix.** That one run of the node, whose purpose is to leave threads behind, has no report of them. Every other node in the tests still has.
Detaching the threads would silence the report too, but they could then outlive an ordinary close.

**Test.** `test_a_node_stops_and_starts` in `tests/e2e/availability/test_hung_disk.py`
