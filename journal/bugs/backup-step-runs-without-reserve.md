# A backup in little room runs without its reserve

State: fixed. Half of it came with [a fix](backup-needs-more-room.md).

Cost: the filler is in eight pieces, and is listed before and after each copy and before each step

**Found by** a model-made test of that fix. In about 600 rounds, nothing restored wrongly.

| Trigger | Result |
| --- | --- |
| A step of compaction fits, and its root does not: 1 of 90 sizes | Exit code 1, though the backup is saved and an earlier one is gone. The step's output stays, and later backups get `FULL`. |
| A kill during a step, after which another program fills the disk | Later backups get `FULL`. |

**Cause.** `ClearLeftovers` releases all the filler, and `KeepReserve` takes it back only after the last step. A step that does not fit also seems to wait out the uploader's 5 s, so such a backup can take 20 s.

**Fix.** The reserve is made whole before every copy and step. Only `DrawOnReserve` gives up the part that is for roots, a piece at a time, for a manifest or root that has got `FULL`. Once the backup is saved, a step that finds no room is no failure.

The waits stay: MinIO can be slow to free the last step's input.

**Tests**, in `tests/e2e/space/test_full_backup_store.py`: `test_no_table_may_take_the_room_of_the_reserve` and `test_a_step_whose_root_finds_no_room_fails_no_backup`.
