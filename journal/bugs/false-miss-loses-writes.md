# MinIO's "not found" cut the log short, and let two nodes lead

State: fixed. No node follows or succeeds an epoch that has no latches ([Old releases](../old-releases.md)).

Cost: on S3 servers other than Amazon's, one more request in a row for each commit and four or five for each election. While an object that they need is out of sight, writes and failovers wait.

**Found by** a model-made test of MinIO's drives. A model-made test of the core later met the same by restarting a pool's servers, with no drive away.

**How it shows.** With no more drives away than the parity:

| Fault | Result |
| --- | --- |
| Two of five drives are away during writes, and two others at the next election | 50 of 50 acknowledged keys were lost, and `verify` passed. |
| One of three is away while a paused leader is replaced, and another when it wakes | Both led, and 20 of 40 keys were lost. |
| Two of three fail their reads | A replaced leader gave stale `LATEST` reads. |

**Cause.** The gate, the end of the log and the election each took a 404 for proof. So did a follower's proof for `RECENT`.

**Fix.** [Latches](../latches.md), where the options that lost are too. The same runs could leave a store that no node opened, which was
[another bug](hidden-root-outranks-later-ones.md).

**What is left.** An epoch that 0.3.0 began has no latches, and a node of 0.3.0 raises none. MinIO can also [destroy an object itself](minio-purges-unhealed-objects.md),
and [the rounds can run out](rounds-run-out.md).

**Tests.** `HiddenObjects`, `RunoffTest`, `model/latches.pml`, the simulator's fault "take drives away in turn", and on real MinIO
`tests/e2e/durability/test_drives_in_turn.py`. Five planted bugs each take out a part of the fix.
