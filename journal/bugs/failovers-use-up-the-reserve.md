# Many failovers in a full store use up its reserve

State: open

Cost: none yet

A model that tested sealed epochs on real processes found it. Each epoch keeps a claim, a door and a start for good, and two roots until the next
milestone. A killed process also leaves a temporary folder. In a full store all of those come from the reserve, and once that is gone nobody can lead.
No write is lost, and more room ends it.

| A store of 64 MiB is out of | No leader after | In 0.2.0 |
| --- | --- | --- |
| Inodes | 40 to 45 failovers | 84 |
| Blocks | 1,281 handovers | More than 2,500 |

Empty doors would save a third of the blocks, and no inode. The cure is to collect old epochs, but a claim is what stops a leader that has been paused
for any length of time, so at least that must stay. `test_store_with_no_room_no_reserve_and_no_garbage_has_a_leader` is expected to fail in the state that this ends in.

**What lost.** [Collecting old doors and starts](../patches/collect-doors-and-starts.patch) only put the end off. Another program took every free inode of a tmpfs from a new cluster of one node,
which was then killed every few seconds. So young a cluster has 64 inodes in reserve, not 256. Each row is one run.

| | Restarts survived | Entries left in `epochs/` | `roots/` | `log/` | `.tmp/` |
| --- | --- | --- | --- | --- | --- |
| As it is | 10 | 35 | 30 | 21 | 20 |
| With the patch | 16 | 25 | 40 | 16 | 25 |

Roots and the killed processes' folders took more than the epochs did. With the patch, `verify` reported a missing start, and 9 simulated seeds of 60 failed, as nodes took a collected start for a store that had been rolled back.
