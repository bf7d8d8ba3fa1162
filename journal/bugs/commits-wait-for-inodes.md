# Commits stalled while the reserve took its inodes

State: fixed before its release

Cost: the reserve takes its inodes 64 records sooner

Found by running a scenario of overload with other seeds than its own. In 4 of 30, a bystander's write took 270 to 360 ms, where 250 is allowed.

The first guess was that commits which had been set aside for a lookup went back to the front of the leader's queue. A trace showed instead that nothing at all was admitted for up to 160 ms.
From the log's 512th record, commits wait for one inode of the reserve after every four records. Those were made one at a time, at just the rate of a log with four records in flight,
and the first was asked for only as it fell due.

They are now made eight at a time, from the 448th record. The first change alone left at least 12 of 200 seeds failing. With both, the slowest write in 200 seeds takes 250 ms, in two of them.
That is still on the limit: the window's 100 ms of queue, a commit of 80, a record in flight and a cold lookup add up to about as much.

**Test.** `Overload.ConditionalWritesThatWaitThroughPickupsStayInTheWindow`, with other seeds.
