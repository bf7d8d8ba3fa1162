# A leader handed over because it had just dropped its own followers

State: fixed

Cost: none

Two of 140,000 seeds lost their leader 24 s into a lasting partition. Two nodes complained, and two others were served. One burst overflowed the small
queues of both, so the leader dropped them, and it counted heads in the 20 ms before they were back. A follower that was dropped as slow now counts as served for a second.

Seed 4012849 at b1e0cc0 passes with the change. The simulator's check of lasting partitions is its only test.
