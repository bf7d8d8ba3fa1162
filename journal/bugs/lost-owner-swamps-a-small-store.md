# The loss of one owner swamps a small store, and its zone refuses reads

State: open

Cost: refusals on nodes that no fault struck, for 10 to 15 s. No answer was wrong.

Sixteen nodes in three zones ran [half the peak](../starved-leader.md#faults-at-half-the-peak) on one MinIO of 8 cores. When one follower lost its power, the other five of its zone refused 52,000 reads with `UNAVAILABLE`, and others waited for up to 4.5 s.
A restart, an empty disk and a change of leader did the same, since each moves ranges. The other zones' reads were not refused. At a quarter of the peak, the same power cut failed 527.

**The cause.** A zone holds each table once. The lost node had served about 5,000 reads a second from its disk. Those went to the store, while the new owners fetched its ranges at 55 MB/s each.
MinIO went from 2 cores to 5.4, which filled its machine, and a get from 7 ms to between 150 and 760. Nodes then shed the reads that would have waited too long. Writes slowed too, since the log shares that store.

**The cure** is to ask another zone's owner before the store, or to keep each range on two nodes. Neither was built. To leave a restarting node its ranges would spare the copies, and not the reads.

**Until then,** the store must take as many gets a second as one node reads from its disk (`varve_cache_disk_hits`), on top of its usual work. No test shows this, since it needs a store that is short of CPU.
