# A backup store that is over half full can refuse every later backup

State: open

Cost: none

**Found by** a tester of the tools. With 57 MiB of rows on a volume of 100 MiB, `--keep 1` and 5% changed each time, five backups passed. Each later one got `FULL` with 29 MiB free.
Lowering `--keep` did not help a store that had filled up either. Nothing is lost.

**Cause.** A backup merges its tables and drops old backups under the one root that it writes at its end. Until then the merge's inputs and outputs both take room.

**Why it is open.** No fix was built. Skipping a merge that does not fit only puts the end off, since only a merge frees space. Dropping old backups first would break the promise that a
failed backup leaves the earlier ones as they were. A root after each step of the merge would bound the room, but changes how overlapping backups find out who won.
The error and the manual now give the room that is needed, and the remedy.

**Tests**, in `tests/e2e/space/test_no_room.py`: `test_backup_store_with_room_for_the_changes_takes_them` is expected to fail, and `test_backup_store_that_is_full_says_what_to_do` passes.
