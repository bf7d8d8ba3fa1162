# A follower with a distant store stayed behind for good

State: fixed

Cost: such a follower jumps to a checkpoint sooner, with cold caches. While it is 256 records behind and not gaining, it
looks for a new root every 2 s, and may fill the unused part of its ingest's memory with pushes.

The tester of the core saw a follower refuse connections for 29 to 35 s after a restart under load. Its store was 60 to
250 ms slower than the leader's. In simulated time, a slower store still kept it behind for as long as the writes went on.

A follower reads 32 records at a time, and the leader writes 4 at a time. So a store that is over eight times slower gives
records more slowly than they are written. The follower went on reading until its slot was collected, and only then jumped.
It had kept the oldest 64 MiB of pushes and dropped the rest, so after the jump it had the same gap again.

Now it keeps the newest pushes. If it is losing ground, it jumps as soon as there is a checkpoint well ahead, and the pushes
take it from that cut to the present. It still has to wait for that checkpoint, for up to one interval.

At first it kept only 64 MiB of them, so it still stayed behind if more than that was written between a cut and its loading of that
checkpoint. After the jump those records have to fit in ingest anyway, so the pushes may now use the room that is left there. They are
applied 64 MiB at a time, so that the node sees to its links in between. A node that cannot load a checkpoint before a whole ingest has
been written cannot keep up in any case.

| Option | Verdict |
| --- | --- |
| Read more records at once | Not built. The log has 32 connections to S3, and a record's size is not known until it has come. |
| Have the leader write fewer, larger records | Not built. One slow follower would slow every writer (W7). |

`DistantFollower.CatchesUpAfterARestartUnderLoad` shows it. Without the fix the follower is still behind after 90 s and
three jumps. With it, it is current after one. Its second case has a queue of one second's writes, and fails without the room from ingest.
A real follower 0.5 s from its store, under about 26 MB/s of writes, was still behind after 103 s and nine jumps. With that room it is current after 28 s and one jump,
and its peak memory is 378 MiB, not 212.
