# A node's memory grew without bound under steady load

State: fixed

Cost: about 1% of a node's CPU in the main job, and about a tenth more for a `GET` of 1 MB. The page pool's lock is taken 20 to 40 times as often.

An hour of the main job showed it: a follower grew by about 3 GiB, and the leader by twice that.

jemalloc kept freed pages for a second before it gave them to the page pool. Meanwhile it cut small, long-lived blocks out of large free
ones, so the pool's small holes were never used again, and large requests kept needing new pages. It now keeps no free pages.
[The journal](../level-memory.md) has the measurements and the other options.

Test: `Heap.SmallBlocksDoNotSpreadThroughWhatLargeOnesFree`, which runs on jemalloc with the program's own settings. Its cache of 32 MiB
ends up in 42 to 48 MiB of huge pages, over 300 runs. With the old settings it is spread over 1,660 MiB.
