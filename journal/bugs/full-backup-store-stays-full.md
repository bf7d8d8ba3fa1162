# A backup store that is over half full can refuse every later backup

State: fixed

Cost: a backup that runs out of room copies its changes twice, and writes a root for each step. The first gigabyte of a backup or a restore has about five times as many tables.

**Found by** a tester of the tools. With 57 MiB of rows on a volume of 100 MiB, `--keep 1` and 5% changed each time, five backups passed. Each later one got `FULL` with 29 MiB free.
Lowering `--keep` did not help a store that had filled up either. Nothing is lost.

**Cause.** A backup merges its tables and drops old backups under the one root that it writes at its end. Until then the merge's inputs and outputs both take room.

**Fix.** After `FULL` a backup tries again without compacting, and then compacts a step at a time, each under a root of its own. Steps shrink until they fit. If even the changes do not fit, it compacts what the store has first.
A step rewrites whole tables, so backups and restores now size theirs by what they have written so far, as a leader does.

**Rejected.** Dropping old backups first would break the promise that a failed backup leaves the earlier ones as they were. Always committing before compacting would let a backup push out a sound one before its merge had found damage.

**What is left.** The changes must fit beside the backups that [`--keep` asks for](lower-keep-makes-no-room.md). Tables of 32 MiB that an earlier release wrote need that much room for a step.

**Tests**, in `tests/e2e/space/test_no_room.py`: `test_backup_store_with_room_for_the_changes_takes_them` and `test_backup_store_that_is_full_says_what_to_do`.
