# A follower with a distant store stayed behind for good

State: fixed, unless the writes since a new checkpoint's cut already exceed 64 MiB when the follower has loaded it

Cost: such a follower jumps to a checkpoint sooner, with cold caches. While it is 256 records behind and not gaining, it
looks for a new root every 2 s.

The tester of the core saw a follower refuse connections for 29 to 35 s after a restart under load. Its store was 60 to
250 ms slower than the leader's. In simulated time, a slower store still kept it behind for as long as the writes went on.

A follower reads 32 records at a time, and the leader writes 4 at a time. So a store that is over eight times slower gives
records more slowly than they are written. The follower went on reading until its slot was collected, and only then jumped.
It had kept the oldest 64 MiB of pushes and dropped the rest, so after the jump it had the same gap again.

Now it keeps the newest pushes. If it is losing ground, it jumps as soon as there is a checkpoint well ahead, and the pushes
take it from that cut to the present. It still has to wait for that checkpoint, for up to one interval.

| Option | Verdict |
| --- | --- |
| Read more records at once | Not built. The log has 32 connections to S3, and a record's size is not known until it has come. |
| Have the leader write fewer, larger records | Not built. One slow follower would slow every writer (W7). |

`DistantFollower.CatchesUpAfterARestartUnderLoad` shows it. Without the fix the follower is still behind after 90 s and
three jumps. With it, it is current after one.
