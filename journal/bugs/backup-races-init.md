# A backup store and a cluster could both be made in one empty store

State: fixed

Cost: Making a store takes one more create, listing and delete.

It was a lead from the independent reviews, where 13 of 27 races left both. The two ids have different names, so both creates won.

All three commands now first create `probes/claim`, whose bytes say which kind of store is being made. They check under it that the store is empty, write
their id, and remove it. Writing the id and then looking for the other was rejected: taking an id back can pull it from under a third command.

Test: `test_only_one_command_gets_an_empty_store` in `tests/e2e/backup/test_backup_races.py`.
