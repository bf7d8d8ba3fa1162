# A backup in little room runs without its reserve

State: open. Half of it came with [a fix](backup-needs-more-room.md), which stays because the old bug was far more common.

Cost: none yet

**Found by** a model-made test of that fix. In about 600 rounds, nothing restored wrongly.

| Trigger | Result |
| --- | --- |
| A step of compaction fits, and its root does not: 1 of 90 sizes | Exit code 1, though the backup is saved and an earlier one is gone. The step's output stays, and later backups get `FULL`. |
| A kill during a step, after which another program fills the disk | Later backups get `FULL`. |

**Cause.** `ClearLeftovers` releases all the filler, and `KeepReserve` takes it back only after the last step. A step that does not fit also seems to wait out the uploader's 5 s, so such a backup can take 20 s.

No fix has been tried. The tester's advice is to take the reserve back at once, and release it only for a manifest or root.

**Test.** None yet.
