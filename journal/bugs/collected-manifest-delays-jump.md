# A follower paused for half a second when the checkpoint that it wanted was collected

State: fixed

Cost: none

The simulator found it, in seed 121081661 at commit 03af1bb, as a `LAGGING` with too little excuse. Half of the store's
requests were failing, so the follower's pause between tries had grown to its longest. It then read the newest root, and
the root's manifest was collected before the follower had read it. It took that for one more failure, and slept for 0.4 s
beside a sound store. The seed's other 13 s of lag were the store's.

A manifest is collected only after a later root has been written, so the node now reads the roots again at once. It fails
only if the same manifest is missing twice.

`Refusals.EndAtOnceThoughTheCheckpointToJumpToIsCollected` shows it.
